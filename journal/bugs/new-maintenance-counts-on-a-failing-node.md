# Maintenance counted on a node that could not take over

**Found by** an independent test of the operator's tools.

**How it showed.** `status` said that one node was full, or that its disk hung. `maintenance begin` still let its only peer stop. Writes then failed, and with the hung disk the group stayed down after the peer was back.

**Cause.** It counted every copy that was in sync. A copy on such a disk stays in sync while its group is idle, and only `doctor` looked at disks.

**Fix.** A copy counts only if its disk is not full, slow or stalled. If no copy of the shard is better, it still counts, so that two full nodes can be given larger disks in turn.

**Review.** An independent review found the same in `group switchover`, and had a hung disk count beside a full one. Both commands now ask one function, which ranks the troubles.

**Test.** `a_copy_on_a_full_or_failing_disk_is_not_counted_on`.
