# What the joiner had

**Problem.** A block that was written in part rots at the survivor. If a written sector is among the rotten ones, no mix with the joiner's block has its checksum.
Only the dirty log then knew that the joiner has the other sectors, and it lacked that in five cases:
- A rollback or a lost origin during the resync made it start again by comparison.
- So did a joiner that could not resume its layer.
- A clone's or rollback's record was of use only while the source had the snapshot, and only for the latest rollback.
- That record did not go with a seal.
- A write that was in flight at the split counted as missed, although the joiner had it.

**Cause.** One map answered two questions: what is left to copy, and what the joiner had when it left. The first changes with each chunk, so the second was lost with each restart.

## Options
| Option | Why not |
|---|---|
| Set single volumes aside at a rollback | It changes the store, and ends only the first case. |
| Keep the sectors' map over a restart | It is relative to the layer that the restart discards, and would serve stale data. |
| Believe a sector that the rotten block and the joiner agree on | A disk that returns zeros agrees with a joiner that had never been written. |
| A checksum for each sector | An index entry is full. |
| A hidden snapshot at the split | It costs the survivor room for all that is overwritten. |
| **A record that follows from the log alone (chosen)** | |

## The rule
`dirty/ancestry.rs` says, for a sector of any image, which image of the absent copy has it unchanged, if any. A chunk names that image, and the joiner reads the sector there and stages it like data.
So it does not matter what has been staged, or in which layer the sector belongs.

- The entries that were in flight are a list. The joiner applies those of them that it has, and says where its store then stands. The source walks the list back to there, through snapshots and rollbacks too.
- Later writes are two sets for each image, of whole blocks and of sectors, which only grow. So joining two layers is a union, and a member that is admitted gets them in the same parts as the dirty blocks.
- The joiner keeps a snapshot or volume that the record names, although the members have erased it, unless it is short of room.

**Cost.** A second map would double the survivor's insertions and the memory of a long cut. So the set of whole blocks is the dirty map itself, less a few exceptions, until a resync begins or a snapshot is taken.
From then on it shares its bitmaps with the dirty map wherever they are equal. That cost has not been measured.

**Tests.** `ancestry/tests.rs` compares the record with a model of every sector in 1,000 random histories, and demands that it is exact both ways.
The simulator's check of last copies had excused single sectors after any restore, and writes in flight. At version 20 it excuses neither, and a new script lets the source rot once the resync has begun.

## Two gaps, found by reading
Both lost a write that was in flight, and `histories/in_flight.rs` staged each before its fix.

**The resync began before the survivor had applied the write.** The joiner was told once which entries in flight had been committed, and a resumed attempt never applied any.

| Option | Why not |
|---|---|
| Begin only once the survivor's tail is applied | A copy that cannot commit may still be a source, and would then wait for ever. |
| Apply the entries beneath the staged layer | A comparison may have found a block equal that they change. |
| **The attempt begins again, and a layer is resumed only on a store that has all those entries (chosen)** | Nothing is dirty before the first of them is applied, so as a rule nothing has been staged. Otherwise it costs a comparison. |

**The copy left at version 19.** The record is now kept at any version, and only left out of what version 19 stores and sends. A member that has lost it that way recalls it from the dirty blocks.
A wrong guess was that the recalled record holds wherever the joiner's store stands. The model showed a joiner that had a later snapshot, and had written to the volume since.

So at version 19 a restart changes the state, and the store's tests of dirty maps noticed that. Their logs have never been raised, and such logs now keep no record. So they covered its cost at neither 19 nor 20.
They now raise their logs to 20 and write in a new view, as a survivor does. Four pass with their limits unchanged. The fifth found that a lone sector takes 10.5 bytes where 4 were documented.
Its block and its sector are each in two maps. Sharing their bitmaps was considered, but those differ as soon as one partly written block of a span is overwritten whole, so it would only have helped that test.
Deriving the record from the dirty maps until a resync begins would need a third map of exceptions, and a pass over all sectors on the lane. So the cost stays, and [the limits](../docs/dev/limits.md#memory) now allow 12 bytes, which the test checks.

**What remains.** Version 19 stores the same whether or not a later write has covered one that was in flight, and its messages cannot say how far the joiner is. So a resync at 19, or a recalled record, saves such sectors as diverged data, as 0.4.1 does.
A copy of another timeline has no record either.
