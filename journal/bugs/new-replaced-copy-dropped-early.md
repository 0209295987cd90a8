# With two copies a site, a replaced copy was dropped before its replacement had read anything

**How it showed.** In `life_rot_two_copies` of the promise check, with seed 8116. Some blocks had rotted, unread, on three copies. The fourth was away for long enough to be replaced, and returned as the move began.
Afterwards the blocks gave errors, and there was no diverged data. A scenario that staged only this lost them in five runs of eight.

**Cause.** A replaced copy [saves what the members have lost](L3-replaced-copy-erased.md) before it is dropped, and the members learn what they have lost when the replacement's resync reads it.
With one copy a site the old copy waits for that, because it is the site's last image. With two, the group has no use for it while its sibling is a member, so it was dropped at once.

**Fix.** A replaced copy also waits while a copy of its shard in its site is within reach and not yet a member. It does not wait if its node is wanted for another placement, since two nodes could then wait for each other.

**Test.** `a_copy_whose_sibling_is_a_member_is_kept_until_its_replacement_has_been_built`, and `two_copies_last_good_copy_replaced` in the promise check.

**Cost.** Such a copy keeps its space until the resync ends, and its node cannot be removed as empty before then.

**What remains.** It is still dropped if its replacement is out of reach. The manager places no copy on a node that keeps a former one, so waiting could leave the site with one copy for good.
To close this, the manager would have to keep such a copy as vacating and give it its placement back, as it does with one copy a site. That has not been tried.
`known_issue_a_copy_whose_replacement_is_out_of_reach_is_dropped_before_the_rot_is_read` shows it.

**Review.** An independent review found that a copy which waits in this way [saved nothing after a promotion](new-kept-copy-misses-a-promotion.md). That is fixed.
