# Block status replies that a host does not read swell the gateway

**How it showed.** An independent tester of the clients wrote every other block of 16 MiB. Then 60 connections each sent 1,400 `NBD_CMD_BLOCK_STATUS` and read nothing.
The gateway held 2,012 MiB, where [the limits](../../docs/dev/limits.md) allow 926.

**Cause.** A block status request counted as no bytes, and so did its reply of up to 32 KiB. Only the limit of 1,024 requests for each connection applied.
The replies were also encoded into the connection's buffer for headers, which keeps its size after it has been written.

**Fix.** The request counts as a read of the longest reply that it may get: 8 bytes for each run, or for one with `NBD_CMD_FLAG_REQ_ONE`. The reply counts towards the slow-client buffer until it has been written.
Its runs have a buffer of their own, which is then freed.

**Test.** `block_status_replies_that_are_not_taken_do_not_pile_up` and `block_status_replies_count_towards_the_slow_client_buffer_by_their_size` in `crates/io/nbd/tests/server/flow.rs`. Both fail without the fix.

The tester's case now leaves the gateway with 546 MiB.

**Cost.** A reply has at most 2,048 runs, where it had 4,096, so a client may need twice as many requests to map a very fragmented volume. That keeps the request among the small ones.
Among the bulk reads, its quick answers would inflate their measured throughput. QEMU asks for one run at a time, and sees no change.

**What remains.** The headers of replies are not counted. Those of a read grow with its holes, but the limit on unsent replies counts the whole length of each read.
