# Neither of two witnesses can settle a change, after a node and a witness have both lost their disks

**How it showed.** In a seed of the simulator. The standby had taken over, and proposed that one site go on alone. One member of that site accepted, and the other lost power first.
In the same moment a node at the other site lost its disk, and the standby's disk went back to before it had decided anything. Every process returned, and the group stayed down.

**Cause.** The first witness did not make the proposal, so one denial from a member that has restarted does not show it to be void. The standby could rely on that denial, but it has never decided as far as its disk shows, and so takes no promise from an empty disk.
Each rule guards against one old disk, and here two disks are lost.

**Fix.** The first witness now takes the standby's word. A member that has restarted [asks every witness](new-standby-forgets-a-split.md) what is active, and one that answers no longer counts that member's earlier acceptance.
So a denial also makes a proposal void if the proposal's author has told that member that it knows of nothing newer. If the member's disk is sound, it never accepted. If the author's is, it has not made the proposal active and never will.
That is just what the author itself relies on when it finds its own proposal void.

**Test.** `the_first_witness_settles_a_change_that_the_standby_knows_nothing_of`. The model has `a_denial_counts_once_the_author_of_the_proposal_has_answered_the_member`, and a new random walk with three nodes.

**Cost.** None.

**What remains.** The group still waits while that member cannot reach the author, which may have made the proposal active. [The promises](../../docs/dev/availability.md#what-costs-availability) list that cost.
`that_change_waits_only_until_the_restarted_member_reaches_the_standby` shows that the wait then ends.

**Review.** An independent review found it. Another read the fix against early denials, clones, a third witness and one old disk, ran the whole model, and found nothing.
