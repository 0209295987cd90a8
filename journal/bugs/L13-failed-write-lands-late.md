# L13: A write that had failed landed later, at a node whose clock stood still

In 0.4 [questions to the gateways](../contended-writes.md) have replaced the refusals and reservations below.

**How it showed.** In a staged history, and in one of 4,000 seeds of `stopped-clocks` when the simulator did not excuse it. A gateway reported an error for a write that lay in a paused node's socket or queue.
The block was rewritten through another gateway, and the old write then landed on it.

**Cause.** A write expires by the node's clock, and its gateway reports the error by its own.

**Fix.** A write also carries a **mark**, the last time that its gateway has heard from that node. Any write that is issued after its error is logged at or after that time, whatever the clock does meanwhile.
Each member remembers the blocks that were written in the last 1.5 s (`node/view/recent_writes.rs`), and refuses a write that overlaps one which was logged since its mark, unless that is an older request of the same gateway.
It also refuses a write whose mark is older than what it remembers. A member that forwards a write gives it the end of its log as a new mark, and the sequencer checks again.
A refusal carries a fresh mark, with which the gateway sends the write again if it has not failed.

Nearly every write to a shared journal is overtaken in that sense, again and again. Such volumes were at first written with no mark, which left the bug open for them. Now a write that has been refused twice
**reserves its place** (`types/reservations.rs`). Its gateway has an entry logged that names its sectors, and sends the write once that has committed. The write then counts as made at that entry: it leaves out the sectors
of every write with a later place. The place lies after every write that was answered before this one was issued, and before every write that is issued after its error. So it needs no mark and no clock, it is not overtaken again,
and no other write waits for it. A reservation counts as a write for the marks of others. The log may drop a reservation at any time, and then refuses its write, which reserves again. It drops those that their gateway has given up, since each adds to the cost of every write.

These designs were not built:

| Design | Why not |
|---|---|
| Report the error only when the log has recorded that the write is void | The error is needed exactly when the log cannot be reached, and is promised within 10 s. |
| Ask the gateway, before each write is admitted, whether it still wants it | The clock can stop just after the answer, while the write waits in a queue or is on its way to the sequencer. |
| Notice the pause from the peers, which will have closed their connections | A pause of less than a lease closes none, and is enough for a write that was already late. Peers can also be paused together. |
| Change the volume's stamp before the error is reported | That needs the log too. A change that is made afterwards races with the write, as the gateway's next write does already. |
| Give each write its place in the log first, then ask its gateway whether it is still wanted, and void it if not | A write that is issued after the error then always has a later place. But every write takes a round trip more, across the link for half of them, and a silent gateway holds up all the writes behind its own for 1.5 s. |
| Let a write count as made at its mark, which needs no second round trip | The members' logs end at different entries. A write that is issued after the error can get an earlier mark at the other site than the failed one had at the sequencer. |
| Judge expiry by the highest bound on the node's time that any gateway has sent | It fails when the second gateway is paused along with the node, or connects afterwards. |

**Test.** `a_write_that_has_failed_does_not_land_at_a_node_whose_clock_stood_still`, `a_failed_write_to_a_contended_volume_does_not_land_at_a_node_whose_clock_stood_still`, `a_write_of_a_block_that_both_sites_keep_rewriting_is_sent_at_most_three_times`, `a_block_that_one_site_keeps_rewriting_takes_no_longer_than_any_other`,
and the unit tests of `recent_writes.rs` and `reservations.rs`. The simulator excuses no such write any more. A script stops every clock but one gateway's, and catches the planted bug `ExpireByClockAlone`. It seldom fails a write between its reservation and the log, so the second test does that at every step.

**Cost.** A write is about 8 bytes longer. Each member keeps about 100 bytes for each block written in the last 1.5 s, and at most 131,072 blocks for a shard. Only the rate of writes bounds the sum over a node's shards. A write is sent to its node twice if another gateway wrote one of its blocks in the 0.1 s before, or if a view began then.
If the other write passed it on the link, it also takes a second round trip. The wire's version is 14.

A write that reserves takes two round trips and two syncs, after its two refusals, each of which may have crossed the link. Other blocks of the same volume pay nothing. The wire's version is 15, and the folders' format 11.
We ran `twinsite bench --rate 500 --volumes 2 --journal-rate 20000 --duration 4s`, whose journal has 8 blocks, three times each with debug builds from before and after the reservations, on an idle machine. None gave an error or a wrong read. Peak load has not been measured.

| Writes | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| Of the journal, from the sequencer's site | 2.0 to 2.1 ms | 2.2 to 2.3 ms | 2.4 to 2.8 ms | **5.0 to 5.5 ms** |
| Of the journal, from the other site | 2.0 to 2.1 ms | **7.1 to 7.3 ms** | 2.5 to 2.8 ms | **9.4 to 9.8 ms** |
| Of other volumes | 2.0 to 2.2 ms | 2.1 to 2.4 ms | 2.5 to 2.9 ms | 2.7 to 3.2 ms |

The link carried 1.7 times the journal's payload, and 1.05 times before.

**What remains.** A shared journal was meant to take one round trip, as any other block does, and no longer does. `known_issue_a_block_that_both_sites_keep_rewriting_takes_longer_than_any_other` keeps that bound.
On a link that is full, such writes took up to 2.3 times as long as others, so they reach the limit of 10 s sooner.
The reservations of a gateway that has died stay until 262,144 further entries have been logged, or it writes again.
A write that is partly overlapped by a concurrent one takes effect sector by sector, so a read may see the other write before any of this one, although this one is ordered first.

**Review.** An independent review read the marks and ran 3,000 fresh seeds of `stopped-clocks`. It found no fault.
A second saw the tests of reservations fail when a reserved write leaves nothing out, and ran 1,500 fresh seeds of `stopped-clocks` and 700 of `failovers`. With real processes it wrote overlapping sectors from both sites, up to 2,000 deep on
each connection, while a gateway hung or died and one node or both restarted. No write failed, and no sector was stale at the end. Promotions and hostile gateways were only read and simulated. By reading, it found that reservations which had been given up were kept.
