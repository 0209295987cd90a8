# A connection with a queue of reads makes another's first write fail

**How it showed.** In an independent review of [H20](H20-first-writes-fail.md), one connection kept 64 reads of 256 KiB outstanding over a link of 100 Mb/s, as a backup would. The first write of every new connection to that volume got `EIO` after 8 s.

**Cause.** A first write waits for the backlog of older connections, plus 128 KiB that TLS might hold. A read is 28 bytes long, so that allowance was another 4,681 reads.

**Fix.** The allowance is dropped as soon as a read of the older connection finds nothing and its socket is empty, since TLS then holds no request. Those first writes now take 1.4 s.

**Test.** `requests_that_a_connection_sends_later_do_not_hold_the_next_one_up` in `crates/io/nbd/tests/server/hangups.rs`.

**Cost.** None.

**Review.** An independent review read the fix and the code around it, and found no fault.
