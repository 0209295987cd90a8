# The keeper calls a sound guest fenced, and overlooks snapshots

**Found by.** An independent test of clients and connectors.

**How it showed.** A guest stayed paused after an outage, with the advice to destroy it, because of a disk that it only read or no longer had. One that read a snapshot was neither resumed nor started late.

**Cause.** The gateway judged by its records of the process, which do not say how a plugged disk is used. The hook and the keeper dropped every name that is not a volume's.

**Fix.** The keeper says which disks the guest has and writes, by libvirt's XML. A snapshot counts as a disk that is read.

**Test.** `a_paused_guest_is_resumed_although_it_reads_a_disk_that_another_holds` and `only_disks_that_the_guest_alone_writes_are_found`.

**Cost.** None.
