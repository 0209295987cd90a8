# L13: A write that had failed landed later, at a node whose clock stood still

**How it showed.** In a staged history, and in one of 4,000 seeds of `stopped-clocks` when the simulator did not excuse it. A gateway reported an error for a write that lay in a paused node's socket or queue.
The block was rewritten through another gateway, and the old write then landed on it.

**Cause.** A write expires by the node's clock, and its gateway reports the error by its own.

**Fix.** A write also carries a **mark**, the last time that its gateway has heard from that node. Any write that is issued after its error is logged at or after that time, whatever the clock does meanwhile.
Each member remembers the blocks that were written in the last 1.5 s (`node/view/recent_writes.rs`), and refuses a write that overlaps one which was logged since its mark, unless that is an older request of the same gateway.
It also refuses a write whose mark is older than what it remembers. A member that forwards a write gives it the end of its log as a new mark, and the sequencer checks again.
A refusal carries a fresh mark, with which the gateway sends the write again if it has not failed.

These designs were not built:

| Design | Why not |
|---|---|
| Report the error only when the log has recorded that the write is void | The error is needed exactly when the log cannot be reached, and is promised within 10 s. |
| Ask the gateway, before each write is admitted, whether it still wants it | The clock can stop just after the answer, while the write waits in a queue or is on its way to the sequencer. |
| Notice the pause from the peers, which will have closed their connections | A pause of less than a lease closes none, and is enough for a write that was already late. Peers can also be paused together. |
| Change the volume's stamp before the error is reported | That needs the log too. A change that is made afterwards races with the write, as the gateway's next write does already. |
| Give each write its place in the log first, then ask its gateway whether it is still wanted, and void it if not | A write that is issued after the error then always has a later place. But every write takes a round trip more, across the link for half of them, and a silent gateway holds up all the writes behind its own for 1.5 s. |
| Judge expiry by the highest bound on the node's time that any gateway has sent | It fails when the second gateway is paused along with the node, or connects afterwards. |

**Test.** `a_write_that_has_failed_does_not_land_at_a_node_whose_clock_stood_still`, `a_block_that_both_sites_keep_rewriting_takes_no_longer_than_any_other`, `a_volume_is_protected_again_once_its_contention_has_ended`, and the unit tests of `recent_writes.rs`.
The simulator now excuses only writes of a gateway that was sending that volume's writes with no mark. A new script stops every clock but one gateway's, and it catches the planted bug `ExpireByClockAlone`.

**Cost.** A write is about 8 bytes longer. Each member keeps about 100 bytes for each block written in the last 1.5 s, and at most 131,072 blocks for a shard. Only the rate of writes bounds the sum over a node's shards. A write is sent to its node twice if another gateway wrote one of its blocks in the 0.1 s before, or if a view began then.
If the other write passed it on the link, it also takes a second round trip. The wire's version is 14.
Debug builds from before and after the change each ran three times with 20,000 writes a second to a shared journal. Neither gave an error or a wrong read. The median was 2.3 to 2.6 ms before and 2.2 to 2.6 ms after,
the 99th percentile 5.3 to 8.2 ms before and 3.1 to 7.5 ms after, and the memory the same. Peak load has not been measured.

**What remains.** Nearly every write to a shared journal is overtaken in that sense. So a gateway sends a volume's writes with no mark for 10 s once one has been refused 8 times, or 100 in a second (`gateway/contention.rs`). Those still rest on the nodes' clocks.
`known_issue_a_failed_write_to_a_contended_volume_lands_at_a_node_whose_clock_stood_still` shows it.

A log that orders writes as they arrive cannot close that in one round trip. In both of these histories the sequencer numbers a near write, and half a millisecond later receives a far write of the same block. In the first they are concurrent, which a shared journal does
thousands of times a second. In the second every machine but the far gateway's was paused, and that gateway failed its write before the near one was issued. Only that gateway can tell them apart. Asking it makes the far write take two round trips, and the near
writes of that block must wait meanwhile or overtake it again. That is the lock which a shared journal must not have, and it breaks the promise of one round trip from either site.
The log could instead order the far write *before* the near one, by leaving those sectors out, once the near write's own gateway has confirmed that it is unanswered. That changes how every write is applied, and we have not tried it.

**Review.** An independent review read the change, made those measurements and ran 3,000 fresh seeds of `stopped-clocks`. It found no fault, and the simulator's excuse is narrower than before.
