# A disk that was slow only to read failed its site's reads, beside a sound copy

**How it showed.** In an independent review of [H4](H4-one-slow-disk.md). With reads of 1 s and quick syncs, a host that read ten times a second got errors for as long as the fault lasted.

**Cause.** Only the journal was timed, and a gateway kept to its own site's copy for as long as that served.

**Fix.** A node times the hosts' reads, in `pace/reads.rs`. If it answers fewer than 50 overdue reads a second, its routes say that it is slow to read. A gateway ranks such a copy after those that are in good order,
and sends the reads that wait there to the better one. The copy is not removed: it still takes every write, so the group stays mirrored, and no load can cause a split. If every copy is slow, they rank as before.

That fix caused another bug. If both sites' disks were that slow, and one said so first, the other got both queues, and reads failed although each disk could have served its own. Three rules prevent that:
- A node says that it is behind after 0.75 s, and until it has not been for 1.5 s. Without that delay real disks seemed sound between two batches, and more reads failed than before. That ranks after a copy which has only lately been slow.
- Waiting reads move one at a time, the newest first, and one more for each answer of the better copy. Those that have waited for 5 s all move.
- The first copy's answer still counts.

Moving one read first was not enough by itself, because new reads went to the other disk for 3.5 s. Nor was moving two for each answer, which fed that disk too quickly.

**Test.** `two_slow_disks_fail_no_read_that_each_could_have_served`, `two_slow_disks_fail_no_read_of_hosts_that_keep_their_queues_full`, `a_disk_that_is_slow_only_to_read_fails_no_read_and_stays_a_member`, `a_copy_that_is_slow_to_read_serves_if_it_is_the_last` and `only_the_rate_of_reads_decides_however_long_the_queue_is`.

**Cost.** A route has two more values, the second since version 15 of the wire. With one copy a site, that site's requests cross the link meanwhile, even if only one read is held up for 0.75 s.

**What remains.** Only the hosts' reads show that the disk is quick again, so each try delays them by about a second, at intervals that grow to 320 s. A load beyond a disk that keeps up the rate is an overload.

To find that a second disk is slow too takes up to 2 s of its time, so a long queue that starts there just then can still lose some reads
(`known_issue_a_slow_disk_gets_some_of_the_other_sites_reads_before_it_says_so`). With real processes and queues of 6.4 s that began 2, 3.5 and 5 s apart, 0, 0 and 16 of about 520 reads failed, where 103, 72 and 63 had.
A disk cannot be known to be slow before it has been given reads, and to move none would bring the first bug back.

**Review.** An independent review used real processes. With one disk that took 1 or 3 s to read, no read failed or waited over 3.6 s. With all disks slow, or a lone copy, nobody was removed and no write failed.
With all disks slow, queues of 5.1 s gave no errors, and queues of 6.4 s gave the errors of the second bug. It also found that a nearly full copy counted as better than a slow one, so that writes got `ENOSPC`,
and fixed that (`a_copy_that_is_slow_to_read_is_not_left_for_one_that_refuses_data`).
Another review only read that fix, and found no fault.
A third found that the reads stopped moving if the host had abandoned the one whose turn it was, since no answer followed. Those that have waited for 5 s now move at a tick
(`reads_that_wait_at_a_slow_disk_are_moved_although_the_newest_were_abandoned`).
