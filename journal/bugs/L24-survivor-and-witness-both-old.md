# L24: A survivor on an old disk was believed if the witness was old, empty or out of touch

**How it showed.** Site a wrote alone, and then returned on an old or empty disk. The witness had an old or empty disk too, or was a standby that had missed the split. The stale site served, with no warning, although the manager had shown the writes at risk.

**Cause.** The nodes and the witness then see just what they would after a plain loss of power. Nothing asked the processes that knew better.

**Fix.** There are two parts.
- The manager's first order to a witness lists the last known configuration of each group. A witness that has started waits for that before it decides: 3 s for a group with no trusted member, and 0.5 s for the others. The survivor then finds that it has
  forgotten a configuration, and the group waits for a promotion.
- A member that has restarted, and that no trusted member vouches for, waits for the witness that it had promised last. A survivor waits for [every listed witness](L12-survivor-loses-newest-writes.md). A standby that was out of touch [decides nothing on its own](new-standby-forgets-a-split.md).

**Test.** `the_manager_shows_a_split_that_the_survivor_and_the_witness_have_both_forgotten` and `a_split_that_only_the_standby_knows_of_is_not_forgotten`. The simulator's scenario `rollbacks` harms both disks together, and catches the planted bugs `IgnoreRecall` and `SkipRecallWait`.

**Cost.** While the manager is down, a witness's start takes up to 3 s longer. If every copy restarts while the witness that they last used stays away, a standby is no longer enough.

**What remains.** Two histories still give old data, and both need the witness's disk to be lost or old as well as the survivor's.
- The manager does not answer the witness within the wait, or never heard of the split. The nodes and the witness then see what they would after a loss of power, and waiting for good would put the manager on the path of recovery.
- The survivor goes back only to a time after the split, since the manager keeps configurations and not positions. With an empty witness, `status` then reports possible loss. With an old one it does not.

**Review.** An independent review found [two more histories](new-standby-forgets-a-split.md) in which a witness that was out of touch brought back the losing side. Both are fixed.
