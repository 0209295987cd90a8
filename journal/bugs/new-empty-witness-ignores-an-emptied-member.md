# A witness on an empty folder cannot start a lost shard again

**How it showed.** An independent tester of the manager's fixes stopped every node of a group with two shards, and its witness. Both disks of one shard were lost, and so was the witness's.
All were started again, and `group promote --give-up-lost-volumes` deleted the lost volume. The intact volumes never served, however often the command was repeated. 721f0590 does the same. No answer was wrong.

**Cause.** A member with an empty disk may have forgotten a configuration that only it knew. So a witness that has never decided for the group does not count its promise.
The witness looked for acceptances only among the promises that it counted. The promotion started the lost shard again on such a member, whose acceptance therefore never counted.

**Fix.** When a witness waits for its own proposal, it also counts the acceptance of a copy that the proposal lists in `started_empty`. Only a promotion lists any. The copy must be connected, and must have promised the present term.

This weakens no rule. A promotion relies on no promise: it starts a new timeline on the operator's word. The same promotion already succeeded if the empty copy was on a node that was no member.
An emptied member still does not count towards a quorum, or towards inheriting or voiding an older term's proposal.

**Test.** `a_witness_on_an_empty_folder_starts_a_lost_shard_again_on_an_emptied_member`, which fails without the fix. The tester's case now passes with real processes.
The model [has no promotions](../checking-membership.md), so it shows only that the other rules are unchanged.

**Cost.** None.

**What remains.** If such a witness restarts before it has made the promotion active, the command must be repeated. `that_promotion_can_be_repeated_if_the_witness_restarts_before_it_is_active` shows that this is enough. The fix has had no review.
