# With two copies a site, a replaced copy was dropped before its replacement had read anything

**How it showed.** In `life_rot_two_copies` of the promise check, with seed 8116. Some blocks had rotted, unread, on three copies. The fourth was away for long enough to be replaced, and returned as the move began.
Afterwards the blocks gave errors, and there was no diverged data. A scenario that staged only this lost them in five runs of eight.

**Cause.** A replaced copy [saves what the members have lost](L3-replaced-copy-erased.md) before it is dropped, and the members learn what they have lost when the replacement's resync reads it.
With one copy a site the old copy waits for that, because it is the site's last image. With two, the group has no use for it while its sibling is a member, so it was dropped at once.

**Fix.** The manager lists a replaced copy that has been a member as vacating, until every wanted copy of its shard in its site is a member. That is the rule by which a member is retired.
If one of those is lost or drained first, the vacating copy gets that placement.

**Test.** `a_replaced_sibling_is_kept_and_gets_its_placement_back_if_its_replacement_is_lost`, `a_replaced_sibling_does_not_hold_up_the_drain_of_its_unfinished_replacement`,
the tests `a_vacating_copy_whose_sibling_is_a_member_*`, and the scenarios `two_copies_last_good_copy_*` of the promise check.

**Cost.** Such a copy keeps its space, and the members keep its dirty map, until then. Meanwhile its node's drain does not end, and the node can be removed only if it is lost.

**What remains.** Nothing is known.

**Review.** The first fix had the old copy itself wait while its replacement was within reach. An independent review broke it, and replaced it with the fix above.
The blocks were still lost if the replacement was down. They were also lost if the old node had the higher id, because neither node then dials the other. Both were staged with real processes.
By reading, the waiting copy also kept its node from being given the placement, so a drain of an unfinished replacement had nowhere to go.
Another review found that it [saved nothing after a promotion](new-kept-copy-misses-a-promotion.md), which is fixed.

A third review took the second fix. It staged [two ways in which full nodes swapped a placement for ever](new-full-nodes-swap-a-placement.md), which are fixed. The three scenarios then passed with seed 79000001,
and so did the end-to-end tests of placement with the catalog on etcd. The rest was only read. The vacating list holds each node at most once, and only former members. It is in the layout, so a restarted manager
or an old catalog gets it back. A vacating node that returns with an empty disk can still get its placement back, and a lost one can be removed unless its shard has lost blocks or no other copy in sync.
The replaced tests are as strict as before, except that the test of a promotion had come to accept extra saved sectors. It expects the exact set again.
