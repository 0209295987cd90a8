# L5: two reads that failed in passing during recovery cut the journal or emptied the node

**How it showed.** A lone survivor restarted, and two reads returned `EIO`. If both were of one block of the journal, 500 of 500 acknowledged writes were gone for good.
If they were of the two copies of the checkpoint, the node moved its files to `quarantine-1` and started empty.

**Cause.** Recovery tried a read twice at most, with no pause, and treated an unreadable file like a corrupt one. It then made its verdict permanent.

**Fix.** Recovery reads as described in [L4](L4-passing-read-error.md), so it fails, and gives nothing up, while the disk fails other reads too. A batch of the journal is retried for sixteen seconds.
An unreadable copy of the checkpoint is given up only for one that the journal shows to be current, and an unreadable copy of the map only for one that passes its checksum. Otherwise the node does not start, and changes nothing.

**Test.** `read_faults::recovery_loses_nothing_to_failed_reads` strikes each read of a recovery in turn. `an_unreadable_checkpoint_or_map_is_not_called_corrupt_and_is_left_as_it_is` covers the rest.
A fifth of the simulator's recoveries now meet such a fault.

**Cost.** A bad sector in the journal's live part delays a start by sixteen seconds, and one elsewhere in the journal by two. With bad sectors in both copies of the checkpoint, the operator has to empty the folder.

**What remains.** A block of the journal that stays unreadable for sixteen seconds, on a disk that otherwise works, still ends the journal there. That is reported as damage.

**Review.** An independent review followed each read of a recovery to what is done if it fails, and reran the reproduction. It found no fault.
