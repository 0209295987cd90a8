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

**Review.** An independent review read the three changes to checkers, and reran no seed. It agreed that each old checker was wrong, and knew of no bug that a new one hides. The check of a member that is rolling back is as strict as before.
The other two excuses were wider than they needed to be, and each now has its narrower form. A report's delay is taken as 200 ms, and a write that was never answered counts as failed once it must have expired.

| Excuse | What it could miss | A narrower one | Why the risk is low |
|---|---|---|---|
| A write was not acknowledged before the split | A resync replaces the last good copy of a write that both members had committed long before, but that failed or was never answered. With clones, its whole block is excused. | Owe it too if, before the split, a read returned it, or a write to that shard that was sent after its error was acknowledged. | Acknowledged sectors take the same code. |
| A lane was omitted within the last lease | A witness has heard the lane serve again, and still removes it alone. The excuse lasts 800 ms, for a race of 1 ms. | Excuse it only if the configuration was first proposed within one report's delay of the omission's end. | A mark that stays for longer is still caught. |

**What remains.** A repair of a snapshot, and not of a volume, is not marked if it comes between the comparison of that snapshot and that of the one before it. The joiner then knows that it lacks the block, and fetches it when it is read.
The seeds 5530905928 and 5510900610 of `a975e638` are [explained apart](../leads-of-two-seeds-and-three-scenarios.md).
