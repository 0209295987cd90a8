# `doctor` passed for three faults that the manager knew of

**How it showed.** Writing and running [the experiment](../testing-the-claims.md) showed that `doctor` passed while a node refused writes for lack of space, and while the nodes held a group that the catalog had forgotten.
It also said that a site would carry on whose member had too slow a disk, and could not leave because the other site had lost the witness. That site did not carry on.

**Cause.** `doctor` had its own list of what to look at, which lacked these.

**Fix.** The status says whether the catalog is incomplete, and whether a copy is too slow. The checks `hosts`, `catalog`, `losing-a` and `losing-b` read those, and the list of full nodes.

**Test.** `doctor_fails_while_a_node_refuses_writes`, `doctor_fails_until_a_forgotten_group_is_adopted` and `a_site_whose_member_is_too_slow_is_not_counted_on`.

**Cost.** The status and a copy's view have one more field each.

**What remains.** Nothing is known.

**Review.** An independent review saw each test fail without its part of the fix.
