# A fenced client that keeps trying gives the rightful writer `EIO`

**How it showed.** In an independent review of [L7](L7-closed-connection.md), a fenced client connected, tried to write and closed, in a loop. All its writes were refused, but a write of the volume's writer failed after 8 s.

**Cause.** Each new connection changed the volume's stamp before its first write, even if it could not write. The writer's write was refused each time, until it had used up its checks.

**Fix.** The entry that changes the stamp carries the connection's fencing token, and does nothing if that is fenced or detached.

**Test.** `a_fenced_client_that_tries_to_write_leaves_the_stamp_alone` in `crates/protocol/src/types/fence/tests.rs`.

**Cost.** That entry grows by a token, on the wire and in the journal.

**What remains.** Connections that may write [can still do this](new-many-new-writers.md).

**Review.** An independent review read the fix and the code around it, and found no fault.
