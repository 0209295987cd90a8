# Z102: an old guest keeps a plugged or shareable disk

**Found by.** An independent test of guests.

**How it showed.** After a second start the old guest went on writing a disk that both had got by `attach-device`, or that the XML called `<shareable/>`. The new guest could not write it. If the old guest had been lost with its machine, its lock also outlasted the new one's migration.

**Cause.** Only the disks that a guest alone writes were claimed at a start. Any other came to its seat as a newcomer, for which the guest's former self was another writer.

**Fix.** A shareable disk is claimed like any other. A plugged disk takes the seat from the guest's former selves, once the gateway has found that the logs of the guest's other disks still list this run.

**Test.** `a_second_start_takes_a_shareable_disk_whose_volume_is_not_shared`, `a_plugged_disk_goes_to_the_latest_run_and_an_older_one_cannot_take_it_back`, and the step `StartAndPlug` in `fence/lives.rs`.

**The review.** An independent review found that the fix let a fenced run take a disk back by plugging it in again. The trial looked only at the claimed disks that the run still had, and a run from `342a106d` passed an empty one. The trial now includes the run's own claim on the disk that it plugs, and a run with no id and no claim fails. `an_older_run_cannot_take_a_disk_back_on_the_strength_of_one_that_the_latest_lacks` shows the first.
Memory that `342a106d` had saved was also refused if the guest had only read a shareable disk, on which that release made no claim. Such a disk is now claimed as at an unattended start.

**What remains.** A run that began with no volume is never given an id, so it keeps a plugged disk against a later run: `known_issue_an_older_run_that_began_with_no_volume_keeps_a_plugged_disk`. An id alone would let it take the disk back instead, since no log orders two such runs.

**Cost.** Plugging in a disk takes a trial in the log of each other disk. Two guests can no longer have one shareable disk whose volume is not shared.
