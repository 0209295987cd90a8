# A clone that was made in a cut let the resync lose sectors from before it

**Found by** an independent test of rot during cuts.

**How it showed.** One sector of a block was written during a cut, and rotted at the survivor. After the resync the block's other sectors gave `EIO` at both sites. The block was either of a clone made in the cut, or of any volume if the origin of another clone was purged too.

**Cause.** A new clone is staged as its difference from its origin, so the loss of any origin had the whole shard compared. A comparison knows only whole blocks. A new clone never has a record of single sectors, since the joiner has nothing beneath it until its admission.

**Fix.** From version 19, the loss of an origin changes nothing in a dirty log whose resync has not begun.

**Test.** `a_clone_that_loses_its_origin_before_the_resync_costs_no_volume_its_written_sectors`.

**Open.** The clone's own block, whose old sectors stay in the origin's snapshot, and any comparison, as [after a rollback](E12-resync-replaces-the-good-block.md). The fix to try is to record written sectors relative to the restored snapshot, and to have the joiner complete the block from that.
