# The first byte of a reply hung a client that was still sending

**How it showed.** A client with one thread reads a whole reply as soon as its socket is readable. After a pause it began a write of 8 MiB over TCP, got the byte of a [check](L7-closed-connection.md), stopped sending, and waited for ever.

**Fix.** A check sends no byte while the connection has no whole request. The gateway reads the payload ahead at once meanwhile.

**Test.** `a_check_sends_an_idle_client_nothing_before_its_write_is_whole`.

**Cost.** A large write that needs a check is copied once more. That was not measured.

**What remained.** The check went on after 1 s, which [hung slower clients](new-slow-sender-is-checked-in-mid-write.md).
