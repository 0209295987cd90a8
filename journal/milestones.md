# A staged layer is resumed by milestone, not by count

## The problem
A resync that is interrupted goes on from the chunks that the joiner has staged. The source said how many it had counted, and the joiner
resumed if it had at least that many. Seed 30159651, one of 400,000, showed that a count does not say which chunks:

1. The joiner staged chunks 1 to 3, and its folder was copied. It then lost 2 and 3 with its power.
2. The next attempt sent other blocks as chunks 2 and 3, and the source counted 2.
3. The joiner was put back on the copy. It had three chunks, so it resumed, without the block of the second chunk 2.

It was admitted, and served old data. Two restores of a node's folder during one resync could do the same.

## Options
Only the last was built.
- *Never use a number twice.* The source would have to sync before each attempt, and another source does not know its numbers.
- *Name the layer afresh in each attempt.* A source that lost its lazy records, or took over with an older map, would have to compare everything.
- **Count in milestones: an attempt, and a chunk of it (chosen).** Attempts are drawn at random, and within one the joiner's chunks
  are a prefix of those sent. The joiner keeps how far each of the last 64 attempts took it, and resumes only if it has passed the source's milestone.

Otherwise the copies are compared by checksum, which is what that seed now does, with the same faults. The cost is a few bytes in two records of each chunk.

**A wrong guess.** We had thought of an old disk as a prefix of the present one. It can be of a history that has since been abandoned.
