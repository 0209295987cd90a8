# New: diverged extents ran past the end of their volume

**How it showed.** An independent tester of the operator's tools saw an export run up to 3.5 KiB past the end of a volume whose size was not a multiple of 4 KiB.
The excess was zeros. Laying it over a copy of the volume would have lengthened a file, or failed at the end of a device.

**Cause.** A resync replaces whole blocks, and the returning copy saved all that it replaced.

**Fix.** The copy cuts what it has read from its store at the size that the volume has in its own log.

**Test.** `a_survivor_saves_nothing_beyond_a_volume_that_ends_within_a_block`.

**Cost.** None is known. If the volume has grown since the promotion, the export no longer lists zeros for what hosts have written beyond the old end.

**Two more ways.** What was [kept and saved later](L4-passing-read-error.md), or saved from a staged layer, was not cut. A copy now keeps nothing of its image beyond the volume's end.
A staged layer may belong to a larger volume than the copy knows of. So the copy cuts off only the rest of the last block that it knows of, and only if that has nothing but zeros.
The tests are `nor_does_it_if_it_can_read_that_block_only_later` and `the_padding_of_a_staged_block_is_cut_unless_it_has_data`.

**What remains.** A copy that has heard of a growth neither from its log nor from the manager saves the zeros of the new last block, and leaves out those of the old one.
