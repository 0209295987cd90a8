# A disk that was plugged in again was fenced

**How it showed.** An independent test of clients found it. Another program had written it in between, and ended.

**Cause.** A process kept its grant for life, since a new connection may be a reconnection.

**Fix.** The gateway [knows the hook's guests](../claims-at-the-gateway.md), and QEMU sends `NBD_CMD_DISC` only when it gives a disk up. The gateway then forgets that grant, unless its last write had failed.

**Test.** `a_disk_that_is_plugged_in_is_locked_until_it_is_unplugged_and_may_then_return`.

**What remains.** Without the hook the disk stays fenced, since another program may disconnect in order and come back with its caches. The error names the remedy.
