# A gateway whose disk hung forgot its acknowledgements in a crash

**Found by** an independent review of the known issues.

**How it showed.** A gateway's disk hung, it went on acknowledging writes, and it was killed. Both sites then lost those writes, and nothing noticed.

**Cause.** A save [stops waiting](L12-gateway-forgets-its-last-second.md) for a slow disk, since hosts' writes must not fail for it. The points were then only in the process.

**Fix.** A save whose sync is late is also written to a second table beside the Unix socket, by a thread of its own, and waits for whichever write ends first. That folder is in memory, and outlives the process.
The next run takes the further point of the two. The file has the table's format, and is deleted when the disk has caught up. An older release ignores it.

| Other design | Why not |
|---|---|
| Fail the write | One slow disk would pause every guest of that machine. |
| Have a witness save the point | It would outlive a loss of power too, but needs a new path from every gateway, and a round trip to the third site for each write. Not built. |

**Tests.** `a_save_outlives_a_crash_whatever_the_disk_does` and those beside it, and `a_gateway_whose_disk_hangs_still_remembers_its_writes_after_a_crash` on real processes.

**Cost.** One thread, and 128 bytes of that folder for each shard while the disk is behind. A write does no more while the disk keeps up.

**What remains.** A loss of power at the gateway while its disk is behind: `known_issue_a_gateway_whose_disk_hangs_forgets_writes_in_a_loss_of_power`. A gateway with no Unix socket has no such folder, and gains nothing.
