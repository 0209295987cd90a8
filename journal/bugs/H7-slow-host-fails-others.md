# H7: One slow host gave other hosts `EIO`

**How it showed.** While one host sent a write of 2 MiB at 1 Mb/s, a write to another volume of the group failed after 8 s. Three writes of 32 MiB that arrived a few bytes at a time did the same to every group.

**Cause.** A write takes its permit before its payload is read, and gave it back only after a whole second with no byte at all. The buffer for slow clients likewise let a client stay for as long as it sent anything.

**Fix.** A write gives its permit back unless its payload is complete within a second, and its first 32 KiB within a quarter of one. It takes a new permit once it is complete. While the buffer for slow clients is full,
a client that sends less than a quarter of its payload in 2 s is disconnected.

**Test.** The last two tests of `crates/io/nbd/tests/server/flow.rs`.

**Cost.** A write whose payload takes over a second waits for its turn twice.

**What remains.** Each slow connection can still hold a permit for up to a second, so many at once add up. And hosts that read their replies slowly but steadily are not disconnected, so sixteen of them with 32 MiB each make other hosts' large requests wait.

**Review.** An independent review repeated the slow hosts, and the other hosts had no error. What remains is shown by `known_issue_many_slow_payloads_keep_another_write_waiting` in
`crates/io/nbd/tests/server/flow.rs`, and `known_issue_a_client_that_reads_slowly_but_steadily_keeps_the_buffer_full` in `crates/io/nbd/src/transmission/slow_buffer.rs`.
