# L24: A survivor on an old disk was believed if the witness was old, empty or out of touch

**How it showed.** Site a wrote alone, and then returned on an old or empty disk. The witness had an old or empty disk too, or was a standby that had missed the split. The stale site served, with no warning, although the manager had shown the writes at risk.

**Cause.** The nodes and the witness then see just what they would after a plain loss of power. Nothing asked the processes that knew better.

**Fix.** There are four parts.
- The manager's first order to a witness lists the last known configuration of each group. A witness that has started waits for that before it decides: 3 s for a group with no trusted member, and 0.5 s for the others. The survivor then finds that it has
  forgotten a configuration, and the group waits for a promotion.
- A member that has restarted, and that no trusted member vouches for, waits for the witness that it had promised last. A survivor waits for [every listed witness](L12-survivor-loses-newest-writes.md). A standby that was out of touch [decides nothing on its own](new-standby-forgets-a-split.md).
- Witnesses report the watermark of each shard that lies in one site. The manager keeps the highest, and its first order lists those too. A survivor whose log is shorter waits for a promotion.
- The answer to a write tells the gateway where in the log it committed. The gateway repeats the furthest such point to every copy that it connects to, before any request. A member whose log is shorter, or of an earlier timeline, is not trusted, or no longer,
  and if no other member has more, it waits for a promotion. This also covers a group in sync whose two sites both lose their last writes. A member that may have been omitted ignores it.
  The gateway saves these points in its folder [before it acknowledges a write](L12-gateway-forgets-its-last-second.md). At first it did so only once a second. When it starts, it tells the copies of those shards, whether or not a host uses them.

**Test.** `the_manager_shows_a_split_that_the_survivor_and_the_witness_have_both_forgotten` and `a_split_that_only_the_standby_knows_of_is_not_forgotten`. The simulator's scenario `rollbacks` harms both disks together, and catches the planted bugs `IgnoreRecall` and `SkipRecallWait`.
The last two parts have `the_manager_shows_that_the_survivor_and_the_witness_have_both_gone_back`, `a_witness_that_starts_is_told_the_highest_watermark_that_it_has_reported` and `tests/histories/gateways_remember.rs`, which includes a gateway's restart. `end_to_end/rollbacks.rs` stages four such losses on real processes. These parts only withhold trust, so the model is unchanged.

**Cost.** While the manager is down, a witness's start takes up to 3 s longer. If every copy restarts while the witness that they last used stays away, a standby is no longer enough.
The answer to a write is about 12 bytes longer, and the protocol has one more message. A witness's status and the catalog have one more field. A thief with a gateway's credential, who can already overwrite volumes, can make a group wait for a promotion.
After a restart a gateway stays connected to the copies of every shard that it has written to.

**What remains.** Old data is still served if the witness's disk is lost or old as well as the survivor's, and no other process speaks up in time. No fix is possible, because of these two histories:

1. The survivor and the witness lose power, and return on their own disks. The manager is down, and a gateway is gone. The group must serve, or the manager and every gateway would be on the path of recovery.
2. The same, but that gateway had acknowledged more writes, and both disks are from before those.

The same holds if the manager is up but had not heard of the writes, or if the gateway is there but has lost its folder, or has crashed after it acknowledged them [while its own disk was slow or failing](L12-gateway-forgets-its-last-second.md).
Until a gateway that knows better connects, the others are served, and if the log grows past its point meanwhile, nothing is noticed.
With an empty witness, `status` reports possible loss. With an old one it does not.

**Review.** An independent review found [two more histories](new-standby-forgets-a-split.md) in which a witness that was out of touch brought back the losing side. Both are fixed.

A second review looked for a healthy group that the last two parts could stop, and found none. Both compare positions only within one timeline and one shard, and a group that is created again has a new id.
In 2,400 random histories of pauses, restarts, cuts and moves with real gateways, no copy concluded that its log had gone back, and every group recovered. Each part's tests fail without it.
Any gateway may speak of any group, so a thief with a gateway's credential can stop every group, as [the limits](../../docs/dev/limits.md) say.
A third review found that a restarted gateway, at its first save, dropped the points of every group that no host had used yet. It now drops only those of a group that it has seen lose its last volume,
so the few bytes of one that was deleted while it was unused stay. See `the_saved_point_of_a_group_that_no_host_has_used_since_a_restart_is_kept`. The saving also made [a forged point](new-forgery-outlasts-removal.md) last.
A fourth found [two more gaps in the use of the saved points](new-saved-points-go-unused.md). It only read what a hung, full or rotten gateway disk does: one save at a time runs on another thread, and a file that fails its checksum counts as empty.

**Later.** In 0.4 [a witness waits when it is unsure](../waiting-when-unsure.md). That entry says what still remains.
