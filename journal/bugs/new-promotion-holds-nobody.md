# New: a promotion did not hold the hosts of a `--resume manual` group

**How it showed.** An independent tester of the operator's tools found two cases on real processes. In one, the operator resumed a site during its resync, its guest wrote through the survivor, and the survivor was lost.
In the other, an older image was promoted at the survivor's own site. After each promotion a guest's open connection read the old data where it had written, and wrote on.

**Cause.** A site is held while its last unclean exit exceeds what the operator has acknowledged. A promotion only marked the promoted site's last exit as unclean, which may have been acknowledged already, and it left out a site that had a member.

**Fix.** A promotion of any image that was not a member's, or of an older one, counts as a new loss for both sites.

**Test.** `a_promotion_holds_a_site_that_was_resumed_during_its_resync` and `promoting_an_older_image_at_the_survivors_site_holds_both_sites`.

**Cost.** After such a promotion, each site of a `--resume manual` group needs `group resume`, even one that had been resumed before.

**Review.** An independent tester found that [a standby which had missed the split](new-standby-promotes-an-older-image.md) still held nobody.
