# New: a standby that had missed a removal promoted an older image unasked

**How it showed.** An independent tester of the fixes to restore and promotion cut a standby witness off from the nodes. One copy at site b dropped out, a write was acknowledged at both sites, and the other copy dropped out.
Site a and the first witness were lost. The standby promoted the first copy without `--accept-older-image`, and a write from before the split was lost, although the manager knew of both removals.
In the same way it did not [hold the promoted site](new-promotion-holds-nobody.md) of a `--resume manual` group.

**Cause.** A witness promoted from the last configuration that it had heard of. The order carried only the manager's newest timeline.

**Fix.** The manager sends its last known state of the group ahead of each order to promote.

**Test.** `a_witness_is_told_the_last_known_configuration_before_a_promotion`.

**Cost.** None is known.

**What remains.** The standby is told only with an order, so until the first one `status` and the dry run name no older image. A first try with `--accept-older-image` takes it and names it only in `events`. `older_image_is_not_named` shows it.
The manager could remind such a witness as soon as the group is unavailable. That has not been tried.

**Review.** An independent tester ran 46 random histories with a standby that was cut off, each ending in a promotion. None had a silent loss or a lasting refusal. It found what remains.
