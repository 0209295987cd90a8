# L5: two reads that failed in passing during recovery cut the journal or emptied the node

**How it showed.** A lone survivor restarted, and two reads returned `EIO`. If both were of one block of the journal, 500 of 500 acknowledged writes were gone for good.
If they were of the two copies of the checkpoint, the node moved its files to `quarantine-1` and started empty.

**Cause.** Recovery tried a read twice at most, with no pause, and treated an unreadable file like a corrupt one. It then made its verdict permanent.

**Fix.** Recovery reads as described in [L4](L4-passing-read-error.md), so it fails, and gives nothing up, while the disk fails other reads too. A batch of the journal is retried for sixteen seconds.
An unreadable copy of the checkpoint is given up only for one that the journal shows to be current, and an unreadable copy of the map only for one that passes its checksum. Otherwise the node does not start, and changes nothing.

A batch that is still unreadable after that does not end the journal, even if every shard of the node has another member, since those may be lost before it has caught up.
The node does not start, changes nothing, and tries again at its next start. If the disk cannot be mended, the operator creates the file `give-up-journal` in the folder, which counts for one start.

**Test.** `read_faults::recovery_loses_nothing_to_failed_reads` strikes each read of a recovery in turn. `an_unreadable_checkpoint_or_map_is_not_called_corrupt_and_is_left_as_it_is` covers the rest.
A fifth of the simulator's recoveries now meet such a fault.
`lone_copy.rs` of the storage crate covers a journal that stays unreadable, with a split and without one.
`a_survivor_that_cannot_read_its_journal_ends_and_has_lost_nothing_at_its_next_start` does so on real processes.

**Cost.** A bad sector in the journal's live part delays a start by sixteen seconds, and one elsewhere in the journal by two. With bad sectors in both copies of the checkpoint, the operator has to empty the folder.
A bad sector in the live part of a journal keeps the whole node down until the operator acts, and its groups go on with one copy fewer, or are rebuilt on other nodes.
If the other member has restarted too, as after a loss of power everywhere, the group waits for this node until then.

**What remains.** Nothing that is known.

**Review.** An independent review followed each read of a recovery to what is done if it fails, and reran the reproduction. It found no fault.
Another tried the rule for a lone copy on real processes. A survivor refused to start, and had every write once the sector worked. With `give-up-journal` it started, and its group waited for a promotion.
At that time a node whose shards all had other members still ended its journal by itself. A further review read the rule for those, and saw its test fail without it.
Another tried it on real processes. The group served on the other copy, or waited if that had restarted too, and `give-up-journal` brought it back in sync with every write.
It found no way to start without the operator and lose nothing: a journal that is kept aside can be replayed only onto its own checkpoint, whose blocks the resync frees.
