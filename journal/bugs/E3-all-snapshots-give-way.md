# E3: all of a group's snapshots gave way, where one or none was needed

**Found by** an independent test of automatic deletions under faults.

**How it showed.** Ten snapshots behind a locked one were deleted, which freed nothing. With the sequencer cut off from the manager, another was ordered deleted every 10 s. And staging that took the last free space cost an idle group all of its own.

**Cause.** The manager took what a snapshot holds for what its deletion frees, a pause of 10 s for the end of a deletion, and no free space for a need of the hosts.

**Fix.** `rules/room/` works in rounds on each disk, and takes only what is lacking and what it can show to free space.
- Nodes also report what each snapshot was the first to have and has been replaced since. Behind a snapshot that stays, no more than that is freed.
- A round waits for the one before, with no timeout. What cannot be carried out yet counts as freed, and a group whose sequencer is unheard is not chosen.
- Beside a copy that is out, and for 10 s afterwards, only refused writes show a need. Staged data counts as free.
- The estimates read no index, and take writes between blocks for overwrites. Where holes leave that in doubt, a group's first round is small, and the manager measures what it freed. If that is under a quarter of the estimate, the group loses no more.

**Tests.** `retention::room` in the end-to-end tests, and `only_snapshots_whose_deletion_frees_space_are_offered`.

**Cost.** Hosts can get `ENOSPC` where a deletion on a guess would have helped. Until a node is upgraded, nothing behind a lock gives way for it.

**Rejected.** A strict lower bound from the leaves in memory. It is zero for scattered overwrites of a volume with a few holes, which is the usual case.
And a small first round for every group. Freeing takes a node over 4 s, so a second round came too late for writes that wait 7 s.

**What remains.** One small round can be spent on a wrong estimate, and a new manager may spend another. The manager cannot see how far below its reserve a node is, so while another program takes all that is freed, snapshots that do free space keep giving way.
