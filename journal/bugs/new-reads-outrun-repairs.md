# Reads of a rotten copy failed although the other copy had every block

**How it showed.** On real processes. Every block of a volume of 1 GiB had rotted at one node, and a host at that site kept 1,024 reads of 1 MiB queued. With a round trip of 5 ms between the sites,
1,206 of 2,600 reads got `EIO`, and with 1.5 ms 216 of 4,156. Without the rot none failed. No answer was wrong.

**Cause.** A read of a lost sector waits for its repair, and a shard had only one repair in progress, of at most 256 KiB. Reads thus went at 40 MiB/s or 100 MiB/s on a link of 10 Gb/s,
and the queue took longer than a request may wait. The link was nearly idle, so this was not [H22](H22-overload.md).

**Fix.** A shard has up to eight repairs in progress for hosts' reads. No two of them overlap. A fetch has an id, because the answers can come in any order. The scrub and the resyncs still repair one part at a time.

A first version always allowed eight. On a link of 10 Mb/s the fetches then delayed small writes by 0.83 s, where one had delayed them by 0.2 s. So the bytes in progress begin at 256 KiB.
They grow while answers come within 0.1 s, and the excess is halved at each slower one.

**Test.** `a_long_queue_of_reads_at_a_rotten_copy_gets_no_error` fails without the fix. `large_fetches_overlap_only_while_their_answers_are_quick` covers the limit.
On real processes no read failed with either round trip, and the longest took 6.8 s on a busy machine.

**Cost.** The wire changes, to version 16. While hosts read a rotten copy, its fetches delay the writes on a narrow link somewhat more: the median was 85 ms at 40 Mb/s, where it had been 35 ms. At 10 Mb/s it is as before.

**What remains.** A shard repairs at most 2 MiB, or eight reads, in each round trip, and only 256 KiB if a fetch takes over 0.1 s. A queue that takes longer than 8 s at that rate is an overload, as at a slow disk.
