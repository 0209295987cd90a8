# A check of a host outlives its write, and uses up bytes of the next reply

**How it showed.** An independent tester of the clients found it by reading, and a test then confirmed it. A write failed while its host was being [checked](L7-closed-connection.md). The check went on, and sent the first byte of the next reply with no request waiting.
The connection's next write then had fewer checks left. No write could land because of it.

**Cause.** The checks for `GatewayOutput::CheckHost` and `GatewayOutput::Confirm` run as tasks of their own, and nothing ended them.

**Fix.** The gateway cancels a write's check when it answers that write. Another write that waited behind that check makes its own.

**Test.** `a_check_that_its_write_no_longer_needs_uses_no_byte_of_the_next_reply` in the gateway's backend, which fails without the fix.

**Cost.** None.
