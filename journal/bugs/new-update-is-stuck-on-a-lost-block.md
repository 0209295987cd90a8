# One lost block stopped a group's backups for good

**How it showed.** An independent test of the operator's tools rotted a block at a survivor. An update rightly failed, and so did every later one after the host had rewritten the block.

**Cause.** Each went on with the same snapshot.

**Fix.** If the snapshot fails where the volume can be read, the point is given up, and the next update begins another. An outage fails both, so it costs no progress.

**Test.** `an_update_gives_up_a_snapshot_that_has_lost_a_block`.

**Cost.** None.
