# H23: a journal record that passes its checksum but breaks an invariant aborts a node at each start

**How it showed.** No fault has produced it. [Fuzzing](../fuzzing-the-decoders.md) decoded forged records without applying them, and noted that some steps, such as a commit beyond the log, would abort.

**Cause.** Recovery applies each record with the code that asserts the durable state's invariants.

**Fix.** Recovery checks each record before it applies it (`node/record_check.rs`). A record that fails, one that cannot be decoded, and a batch that does not hold the next records are treated like a [batch that cannot be read](L5-read-error-in-recovery.md).
If every shard has another member, the journal ends there and recovery reports damage. Otherwise the node does not start, says why, and changes nothing until the operator creates `give-up-journal`.
The running node asserts the same check before it journals a record, so a sound record that the check would refuse ends the process once, and is never taken for damage.

**Test.** `a_record_that_breaks_an_invariant_is_damage` and `a_lone_copy_keeps_a_journal_with_such_a_record_until_the_operator_gives_it_up`. In a temporary change to the simulator, the records of 3,200 seeds were also spoiled at random,
checked, and applied with the 40 records after them. That found two sums that could overflow, and now cannot.

**Cost.** A configuration, a layout, a seal and a part of a dirty map are validated once more.

**What remains.** Faulty memory can also turn a record into another that makes sense, and nothing in the folder can show that. Of an entry of the log, only a host's data [is checked](../checksums-from-the-gateway.md).

**Review.** An independent review followed each checked record back to its sources, and found none that a sound node or a peer can make the check refuse. It also ran 600 fresh seeds of hostile messages and 8,300 of the simulator.
A later record, for sectors that can be read again, had no check. It has one now, and both tests fail without it.

## The other suspicions under this number
- **A refill stopped at `no-room` with room to spare.** This was real, and [is fixed](new-lost-blocks-need-room.md).
- **Small writes outgrow the reserve.** By reading, they cannot. The journal charges a write three blocks for each block that it covers in part, so a generation takes no more space than the journal, and the reserve is twice that.
- **Trims during a split take gigabytes.** This was real. Each end of a long trim made 8 KiB of the dirty map dense. The bitmap is now compacted after a range of more than 8 MiB, which costs one pass over at most 512 KiB.
  `long_trims_keep_a_dirty_map_small` tests it. Shorter trims cost what writes do, which is at most two bytes for each block.
  **Review.** An independent review repeated the run on real processes: 32,768 trims of almost 4 GiB took the survivor to 147 MiB, where they had taken it to 1.29 GB. As many trims of 16 MiB still took it to 397 MiB,
  because only longer ones were compacted, so the limit was lowered, and they now take it to 75 MiB. The random test `long_and_scattered_ranges_lose_no_block` found no lost block in 1,500 seeds.
  Another review only read the change of the limit, which alters how a set is stored and not what it holds.
- **Stalls were seen once.** They left no seed or log, and were not tried.
- **Leases were lost at 1,034 nodes.** The same happens with 44 nodes, but only once their cores have no time left. These are single runs of 25 or 30 s on a busy machine, with 26 groups of four copies:

  | Nodes to a core | Requests a second | The nodes' use of their cores | p99 of writes | Errors |
  |---|---|---|---|---|
  | 11 | 300, which is each node's share of the original load | 24% | 22 ms | 0 |
  | 11 | 6,000 | 65% | 38 ms | 0 |
  | 44 | 1,000 | All that they got, and each waited for 41% of the time | 4.6 s | 240 |
  | 44, and the process that carries the link | 1,000 | The same core is shared with that process | 2.5 s | 6,221, and copies dropped out |

  The original machines were 91% busy, and also carried their own tunnels. By reading, the size of the fleet does not enter into it: a group with both sites needs leases only among its members, and a node had at most 21 connections.
  To its peers, a node that is not run for most of a second is the same as one that has died, so its leases must end. [Limits](../../docs/dev/limits.md) says so. The original run has not been repeated, so a second cause is not ruled out.
