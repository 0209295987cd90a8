# H7: One slow host gave other hosts `EIO`

**How it showed.** While one host sent a write of 2 MiB at 1 Mb/s, a write to another volume of the group failed after 8 s. Three writes of 32 MiB that arrived a few bytes at a time did the same to every group.

**Cause.** A write takes its permit before its payload is read, and gave it back only after a whole second with no byte at all. The buffer for slow clients likewise let a client stay for as long as it sent anything.

**Fix.** A write gives its permit back unless its payload is complete within a second, and its first 32 KiB within a quarter of one. It takes a new permit once it is complete. While the buffer for slow clients is full,
a client that sends less than a quarter of its payload in 2 s is disconnected.

The delays of many slow hosts still added up. Now the time for which the gateway has been reading ahead while a write waited counts towards those limits, so a client that has shown itself slow gives its permit back at once.
And hosts that read slowly but steadily kept the buffer full. Once another host has waited 3 s for room there, clients whose transfers have lasted as long are disconnected until there is some.

While the budget for reading ahead is used up, only a permit shows a client's speed, so the delays added up once more. Now, for 5 s after any payload has been too slow for its permit, a connection that could not
read ahead keeps its permit only if its payload is there at once. Otherwise it reads it into the buffer for slow clients.

**Test.** `slow_payloads_do_not_add_up_while_nothing_can_be_read_ahead`, `a_client_that_sends_a_payload_slowly_lets_another_have_its_room`, `a_client_cannot_keep_the_slow_client_buffer_full_by_sending_a_little` and `the_delays_of_many_slow_payloads_do_not_add_up` in
`crates/io/nbd/tests/server/flow.rs`, and `a_client_that_reads_slowly_but_steadily_gives_way_to_another` in the same file.

**Cost.** A write whose payload takes over a second waits for its turn twice. A host that is merely slow can be disconnected while 512 MiB are held for such hosts. In those 5 s, a quick host's large write may wait twice too.

**What remains.** Slow hosts can still keep the permits for about one second in six.

**Review.** An independent review repeated the slow hosts, and the other hosts had no error. A second review read the second part, and found no fault.
A third read the last part, and ran 40 and 64 hosts that sent half of each large payload quickly and the rest slowly, with real processes. None of another host's 1,128 requests failed, or waited for over 2.3 s.
