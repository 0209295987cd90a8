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

**What remains.** A copy that left at version 19 has no such record. Nor has one of another timeline.
