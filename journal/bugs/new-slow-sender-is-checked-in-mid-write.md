# A client that took over a second to send a write could hang

**Found by** the author of [the first fix](new-early-reply-byte.md), which left it.

**How it showed.** An anonymous client took 3 s to send a write, and stopped to read a whole reply as soon as its socket was readable. It waited for ever.

**Cause.** A check sends the first byte of the next reply early. It waited only 1 s for the rest of the write, because newer connections wait for a write that waits for a check.

**Fix.** After that second the write goes to the slow-client buffer, as it would have after its admission. Its client is checked when it is whole, and only then is it announced. So no check is skipped, and no newer connection waits for half a write.

**Test.** `a_slow_sender_is_checked_only_when_its_write_is_whole`.

**What remains.** The check does not wait if there is no room to read ahead, or none in that buffer. To put every such write of an overload in the buffer would have it close sound connections.
`known_issue_a_sender_is_checked_in_mid_write_if_there_is_no_room_to_read_ahead` shows that.
