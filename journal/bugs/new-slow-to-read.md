# A disk that was slow only to read failed its site's reads, beside a sound copy

**How it showed.** In an independent review of [H4](H4-one-slow-disk.md). With reads of 1 s and quick syncs, a host that read ten times a second got errors for as long as the fault lasted.

**Cause.** Only the journal was timed, and a gateway kept to its own site's copy for as long as that served.

**Fix.** A node times the hosts' reads, in `pace/reads.rs`. If it answers fewer than 50 overdue reads a second, its routes say that it is slow to read. A gateway ranks such a copy after all the others,
and sends the reads that wait there to the better one. The copy is not removed: it still takes every write, so the group stays mirrored, and no load can cause a split. If every copy is slow, they rank as before.

**Test.** `a_disk_that_is_slow_only_to_read_fails_no_read_and_stays_a_member`, `a_copy_that_is_slow_to_read_serves_if_it_is_the_last` and `only_the_rate_of_reads_decides_however_long_the_queue_is`.

**Cost.** A route has one more value. With one copy a site, that site's requests cross the link meanwhile.

**What remains.** Only the hosts' reads show that the disk is quick again, so each try delays them by up to 4 s, at intervals that grow to 320 s. A load beyond a disk that keeps up the rate is an overload.
