# G5: a fenced guest can still flush, and so be migrated

**Found by** independent tests of the promises and of clients.

**How it showed.** Five seconds after another grant had taken the volume, the old connection's flush succeeded. So did the flush of a guest whose write had been refused, once its gateway had restarted.
QEMU then migrated it, and it overwrote its successor.

**Cause.** The NBD server answered a flush from what that one connection had seen. A flush that was shed passed with no look at all.

**Fix.** A flush is a request to the shard (`Request::Flush`, from version 19). The near member waits for the changes of fences in its log, and fails the flush if the token has ended, its grant or path
has been replaced, or it is the writer that was last refused. A takeover commits only once every member has it, so that member knows of it or has lost its lease. A flush that no copy answers fails.
A tool that only reads beside the holder can still flush. A connection also keeps the refusal of its last write, since the log keeps only one for each volume.
It used to keep a read's too, so that its flushes still failed after an attachment that a catalog had forgotten was made again.

| Who decides | A flush costs | Why not |
|---|---|---|
| The process's record | Nothing | It knows only of refusals, so a guest that has not written since would pass. |
| An entry of the log | A write | It doubles the time of a write and its flush. |
| A member, after a lease check | A round trip over the link | So does this. It adds only the case of a node whose clock stands still through a split. |
| A member, under its lease | A round trip within the site | Chosen. |

**Tests.** `fences/flushes.rs` on a lab, and `hosts/tests/flushes.rs`. `a_flush_and_a_disconnect_are_not_shed` asserted the bug, and now expects an error.

**Cost.** On a busy lab the median flush took 0.05 to 0.07 ms in place of 0.02, and in one run of eight 0.38. A write pays nothing.
A flush now waits through a failover, and fails at a site that does not serve. So a guest with unflushed writes cannot be migrated or saved from there until it serves again: it may have been replaced.

**An attempt that was undone.** We believed that QEMU sends no flush for a disk that has had no write since the last. So a seat remembered its replaced guests, and doubted any heir that was connected when one of them left.
An independent review showed that QEMU 7.2 sends every flush over NBD, so that such a migration already fails at its source. It tried no other version.
It also showed that to end a replaced guest during its successor's post-copy migration gave the successor `EIO`, and that two handovers in a row escaped the doubt. None of this was released.
The test is `the_end_of_a_replaced_guest_does_not_hinder_its_successors_post_copy_migration`. The model in `log/fence/lives.rs` still migrates every replaced guest after every step, now with the source's flush.

To make every heir wait for the holder to leave would stop each post-copy migration, whose source stays.

**What remains.** The fix needs the upgrade to be finalised. A replaced client that sends no flush can be migrated, since nothing names a migration's source: `known_issue_a_replaced_guest_that_sends_no_flush_can_be_migrated`.
The log has the same entries then as in that sound post-copy migration. Saved memory that is restored is a start, and so takes the disks.
