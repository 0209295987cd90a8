# New: a standby that had missed a removal promoted an older image unasked

**How it showed.** An independent tester of the fixes to restore and promotion cut a standby witness off from the nodes. One copy at site b dropped out, a write was acknowledged at both sites, and the other copy dropped out.
Site a and the first witness were lost. The standby promoted the first copy without `--accept-older-image`, and a write from before the split was lost, although the manager knew of both removals.
In the same way it did not [hold the promoted site](new-promotion-holds-nobody.md) of a `--resume manual` group.

**Cause.** A witness promoted from the last configuration that it had heard of. The order carried only the manager's newest timeline.

**Fix.** The manager sends its last known state of the group ahead of each order to promote. It also sends that state to any witness that is behind as soon as the group is unavailable.
Without that, `status` and the dry run named no older image until the first order, and a first try with `--accept-older-image` named it only in `events`.

**Test.** `a_witness_is_told_the_last_known_configuration_before_a_promotion` and `a_witness_that_has_missed_a_change_is_told_of_it_once_the_group_is_unavailable`.

**Cost.** The manager compares each witness's groups with its own up to four times a second.

**What remains.** As with any witness, a dry run names no image until the witness has reported the copies that it hears. The reminder adds about a second to that.

**Review.** An independent tester ran 46 random histories with a standby that was cut off, each ending in a promotion. None had a silent loss or a lasting refusal. It found that the older image went unnamed.
