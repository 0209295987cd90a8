# New: diverged extents ran past the end of their volume

**How it showed.** An independent tester of the operator's tools saw an export run up to 3.5 KiB past the end of a volume whose size was not a multiple of 4 KiB.
The excess was zeros. Laying it over a copy of the volume would have lengthened a file, or failed at the end of a device.

**Cause.** A resync replaces whole blocks, and the returning copy saved all that it replaced.

**Fix.** The copy cuts what it has read from its store at the size that the volume has in its own log.

**Test.** `a_survivor_saves_nothing_beyond_a_volume_that_ends_within_a_block`.

**Cost.** None is known. If the volume has grown since the promotion, the export no longer lists zeros for what hosts have written beyond the old end.

**What remains.** What is saved from a staged layer, or [kept and saved later](L4-passing-read-error.md) because it could not be read, is not cut. It can still include the zeros that fill a volume's last block.
