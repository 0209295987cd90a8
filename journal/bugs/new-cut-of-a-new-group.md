# For three seconds after a group was created, `status` gave no advice about a cut

**How it showed.** `twelve_thousand_volumes_and_a_cut_link_fit_one_screen` cuts the link just after an import. `status` showed the groups on one site, but did not say to mend the link.

**Cause.** The fix of [S7](S7-false-alarms.md) gives a new copy 3 s to connect before it is called cut off. That applied also to a copy that had already connected and been a member.

**Fix.** Only a copy that has never been heard as a member gets that time.

**Test.** That test, unchanged, and `a_new_copy_that_has_been_a_member_is_missed_at_once`.

**Cost.** None.

**Review.** An independent review read the change, and found no fault. It affects only what `status` says. A node that restarts has met nobody, so it gives each absent copy those 3 s again.
