# A TCP host that left its replies unread got `EIO` for a write

**Found by** an independent review of the documents.

**How it showed.** A host's socket had been full of replies for some seconds. Another host began to write the volume, so its next write needed a check, which had no answer in time.

**Cause.** A closed window takes no byte, so only the answer to the kernel's probe shows that the host is there. The pauses between those probes double.

**Tried and undone** (`4ceebc4d`). Such a write gave up its place and waited for the next sign of the host, with no deadline, and newer connections passed it.
An independent review had it land on a newer connection's write, 11 s after that was acknowledged. The error is the lesser harm.

**Test.** `known_issue_a_write_is_overdue_while_its_client_has_no_room_for_a_check`.
