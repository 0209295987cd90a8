# A disk that was slow only to read failed its site's reads, beside a sound copy

**How it showed.** In an independent review of [H4](H4-one-slow-disk.md). With reads of 1 s and quick syncs, a host that read ten times a second got errors for as long as the fault lasted.

**Cause.** Only the journal was timed, and a gateway kept to its own site's copy for as long as that served.

**Fix.** A node times the hosts' reads, in `pace/reads.rs`. If it answers fewer than 50 overdue reads a second, its routes say that it is slow to read. A gateway ranks such a copy after those that are in good order,
and sends the reads that wait there to the better one. The copy is not removed: it still takes every write, so the group stays mirrored, and no load can cause a split. If every copy is slow, they rank as before.

**Test.** `a_disk_that_is_slow_only_to_read_fails_no_read_and_stays_a_member`, `a_copy_that_is_slow_to_read_serves_if_it_is_the_last` and `only_the_rate_of_reads_decides_however_long_the_queue_is`.

**Cost.** A route has one more value. With one copy a site, that site's requests cross the link meanwhile.

**What remains.** Only the hosts' reads show that the disk is quick again, so each try delays them by up to 4 s, at intervals that grow to 320 s. A load beyond a disk that keeps up the rate is an overload.

If both sites' disks are that slow, and one says so first, the other gets both queues. Reads then fail for some seconds, although each disk could have served its own
(`known_issue_reads_are_moved_from_one_slow_disk_to_another`). The fix caused that. It takes two slow disks and queues of about 6 s, where the old bug took one disk, so the fix stays.
An attempt moved one read first, and the rest only after a quick answer. It passed that test, but as many reads failed with real processes, so it was dropped.
To move reads only to a node with none overdue would leave them at a failed disk whenever the sound one is busy.

**Review.** An independent review used real processes. With one disk that took 1 or 3 s to read, no read failed or waited over 3.6 s. With all disks slow, or a lone copy, nobody was removed and no write failed.
With all disks slow, queues of 5.1 s gave no errors, and queues of 6.4 s gave those above. It also found that a nearly full copy counted as better than a slow one, so that writes got `ENOSPC`,
and fixed that (`a_copy_that_is_slow_to_read_is_not_left_for_one_that_refuses_data`).
Another review only read that fix, and found no fault.
