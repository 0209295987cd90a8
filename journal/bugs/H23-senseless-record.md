# H23: a journal record that passes its checksum but breaks an invariant aborts a node at each start

**How it showed.** No fault has produced it. [Fuzzing](../fuzzing-the-decoders.md) decoded forged records without applying them, and noted that some steps, such as a commit beyond the log, would abort.

**Cause.** Recovery applies each record with the code that asserts the durable state's invariants.

**Fix.** None in the storage. A running node applies a record before it journals it, so a record that breaks one of those assertions ends the process once and never reaches the disk.
Values from peers that would break the store later, at a checkpoint, are now refused where a message enters.

**What remains.** Memory that fails between applying a record and computing its batch's checksum can still write such a record, and so could a bug that makes replay differ from the running node.
The node then aborts at each start, with its journal and checkpoints unchanged, and the other copies go on. Treating the record as damage would let the node start, but would discard every later record for good.
If the cause were a bug, that would happen at every copy, so recovery does not do it.
`known_issue_a_record_that_breaks_an_invariant_aborts_each_start` writes such a record directly. The simulator's hostile peers restart every node, with and without a checkpoint, after they have sent it
forged messages. Six hundred fresh seeds found no record that a peer can make a node journal and that then aborts it.

## The other suspicions under this number
- **A refill stopped at `no-room` with room to spare.** This was real, and [is fixed](new-lost-blocks-need-room.md).
- **Small writes outgrow the reserve.** By reading, they cannot. The journal charges a write three blocks for each block that it covers in part, so a generation takes no more space than the journal, and the reserve is twice that.
- **Trims during a split take gigabytes.** This was real. Each end of a long trim made 8 KiB of the dirty map dense. The bitmap is now compacted after a range of more than 8 MiB, which costs one pass over at most 512 KiB.
  `long_trims_keep_a_dirty_map_small` tests it. Shorter trims cost what writes do, which is at most two bytes for each block.
  **Review.** An independent review repeated the run on real processes: 32,768 trims of almost 4 GiB took the survivor to 147 MiB, where they had taken it to 1.29 GB. As many trims of 16 MiB still took it to 397 MiB,
  because only longer ones were compacted, so the limit was lowered, and they now take it to 75 MiB. The random test `long_and_scattered_ranges_lose_no_block` found no lost block in 1,500 seeds.
  Another review only read the change of the limit, which alters how a set is stored and not what it holds.
- **Leases were lost at 1,034 nodes, and stalls were seen once.** These were not tried. The first needs 100 machines, and the others left no seed or log.
