# A TCP host that left its replies unread got `EIO` for a write

**Found by** an independent review of the documents.

**How it showed.** A host's socket had been full of replies for some seconds. Another host began to write the volume, so its next write needed a check, which had no answer in time.

**Cause.** A closed window takes no byte, so only the answer to the kernel's probe shows that the host is there. The pauses between those probes double.

**Fix.** A write whose check meets a closed window that has been silent for 1 s gives up its place, and waits for the next sign of the host. It is then checked as usual.
That wait is the host's own, so no deadline runs, and no newer connection waits for it.

**Test.** `a_write_is_not_overdue_while_its_client_has_no_room_for_a_check`.

**Cost.** If such a host dies, its connection stays until TCP gives up, and not just for 3 s after a newer one has opened.

**What remains.** A write that has been sent to the nodes must end within its deadline. If it needs another check then, it can still fail.
