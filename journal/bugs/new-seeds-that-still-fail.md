# Four seeds of the simulator that failed

**How it showed.** A campaign of 6,500 fresh seeds with snapshots and restores, on `3281f5ca`. None has been shown on a lab, or compared with `a975e638`.

| Flags | The checker said | Cause | Fix |
|---|---|---|---|
| `--scenario decay --snapshots --restores --seed 7300294` | A resync passed rot on | A repair gave the source's volume its own copy of a block that is rotten in a snapshot. Nothing marked it dirty, so the joiner got only the rotten one. | A repair counts as a write if the joiner has yet to get that block of an older image, or of a clone's origin. |
| The same with `7300053` | The same | The checker was wrong. The seal ended in a rollback to a snapshot that had lost the block. It applied that to the joiner's image, and not to the source's. | A member that is rolling back is judged by its image too. |
| `--snapshots --restores --lanes 4 --seed 7100987` | A disk's lanes were parted | The checker was wrong. It excuses a lane that has been omitted, as this one was when the witness proposed. The lane served again for 1 ms before the proposal took effect. | The excuse lasts for one lease longer. |
| `--scenario restores --lanes 2 --seed 7200208` | A resync replaced the last good copy | The checker was wrong. That sector's write was in flight at the cut, so the survivor could not know that the joiner had it. | Only writes that were acknowledged before the split are owed. |

**Test.** `a_repair_above_a_block_that_the_joiner_has_yet_to_get_is_copied_too`.

**Cost.** Such a block is sent twice. While a copy is absent, a write to part of a block searches the shard's snapshots once more.

**What remains.** A repair of a snapshot, and not of a volume, is not marked if it comes between the comparison of that snapshot and that of the one before it. The joiner then knows that it lacks the block, and fetches it when it is read.
The seeds 5530905928 and 5510900610 of `a975e638` are not explained. They take other paths since, so that they pass clears nothing.
