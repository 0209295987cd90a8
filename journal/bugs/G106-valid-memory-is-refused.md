# G106: valid memory is refused, and so is a start after an offline migration

**Found by.** An independent test of guests.

**How it showed.** The last image was refused although nothing had written: after a restore that had failed for another reason, after a `blockcopy`, and after a restart of the gateway as the save ended. A definition with an old mark could not be started after an offline migration.

**Cause.** The failed restore had fenced the saved run, which the log then forgot. A mark that named none of the disks counted as none. The grants of closed disks were only in the gateway's memory. The trial before a start used the mark as if for a migration.

**Fix.** A seat keeps the saved run through claims and restores. A mark with an id counts for every restore. The gateway stores a guest's claims with the guest. The trial leaves the mark out.

**Test.** The step `FailRestore` in `fence/lives.rs`, `a_claim_spoils_no_saved_memory_until_the_volume_changes`, the test of Z103 with a real libvirtd, and `an_old_mark_in_a_definition_stops_no_start_after_an_offline_migration`.

**Cost.** The migration of a fenced guest is refused a step later, when its destination opens a disk. An image may be restored twice if the first restore has written nothing. The end of a save is still lost for a plugged disk if the gateway restarts just then.
