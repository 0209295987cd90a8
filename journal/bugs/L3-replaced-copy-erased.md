# L3: a copy that had been replaced was erased although it had the last good copy of a block

**How it showed.** A block had rotted, unread, at one site. The other site's node was away for long enough to be replaced, or the link failed for 3 s while that node was being drained.
The new copy was built with the block lost, and the old node then dropped the only good copy. Nothing warned of it.

**Cause.** Nobody remembered that a resync had sent lost sectors, and a copy was dropped as soon as the configuration had no use for it. The members also dropped the dirty map of a copy that was being moved away.

**Fix.**
- Members report the [sectors that they lack](new-lost-sectors-not-asked-again.md) to the witness, which passes them on to a copy that has been replaced. That copy is not dropped until it has heard them
  from every member of its shard, and has saved what it can read of them as diverged data. The manager has no part in this, so an old catalog cannot defeat it.
- The members keep the dirty map of a copy that is being moved away. If its site is out and the members have lost blocks, the manager gives it its placement back. It then repairs the blocks, and a drain starts again afterwards.
- `status` warns of the lost blocks as soon as a resync has met them.

**Test.** `crates/protocol/tests/histories/moves.rs`, and `a_draining_node_gets_its_copy_back_if_its_site_drops_out_and_the_members_have_lost_blocks`.

**Cost.** A replaced copy keeps its space for as long as a member of its shard is out of the witness's reach or is being refilled. The members keep one more dirty map during a move. The report and the announcement have new fields.

**What remains.** Once the replacement has been admitted, nothing shows that the old copy's blocks are current. They are kept, but hosts get errors until the operator writes them back.
`known_issue_a_block_that_only_a_replaced_copy_has_is_saved_and_not_served` shows that, and is expected to fail.

**Review.** An independent review reran the reproductions, and saw the manager's test fail without the fix. It found that [the log's tail was not saved](new-salvage-misses-the-log.md), and that [the old node could be cleared for wiping](L17-only-current-copy-removed.md)
before it had saved anything. It also found that a replaced copy's [staged layer](L2-resync-spreads-loss.md) was dropped unsaved, which is fixed.

## Rot that no member had read
**Problem.** The members reported only the losses that they knew of. A block that had rotted at all of them, unread, went with the replaced copy.

**Fix.** A replaced copy that has data asks for a lap of the scrub, under a random name that the witness passes to the members (`node/replica/laps.rs`). The sequencer scrubs at full speed until its cursor is back where it was.
The witness tells the copy what is lost only once a member reports that lap. Nothing new is stored.

| Option | Why not |
|---|---|
| The pass that follows damage | The members would count as unscrubbed after every move: not in sync, and last at a split. |
| The manager requests `group verify` | An old catalog could defeat it, and it would replace the findings of the operator's own request. |
| Wait for the background scrub | The copy would keep its space for 14 days. |
| Wait until the count of passes has risen by two | That reads the shard 1.5 times on average, where a lap reads it once. |

**Test.** `a_replaced_copy_is_asked_for_rot_that_no_member_had_read` and `no_restart_cuts_short_the_search_for_that_rot`.

**Cost.** After a move each member reads the shard once, and the old copy keeps its space until then, so a drain ends later. A restart of the old copy's node, or of all the members, begins the lap again.
No copy is dropped while its shard does not serve. The report and the announcement each have a new field.
