# L14: A member that was being resynced was promoted as current, and the copy that had the writes was overwritten

**How it showed.** With two copies a site and no witness, three members went on without the fourth. That one returned, and had begun to resync when both sites lost power. It came back first, and `status`
said that its promotion would lose nothing. All 200 writes that it had missed then read as old data, and its sibling, which had them, was overwritten without saving anything.

**Cause.** A member that is too far behind resigns, and then no longer reports that it may have been omitted. The witness found no peer that named it, and its watermark was from before the outage, so it called
the image current. Also, a member that a promotion left out saved its blocks only if it belonged to the site that was lost.

**Fix.** A member that reports an old or empty image is an older image, unless it has accepted the active configuration and has yet to hear that it is active. Its promotion needs `--accept-older-image`.
Every member that a promotion leaves out saves the blocks that its resync replaces, at either site.

**Test.** `a_member_that_is_being_resynced_is_an_older_image`, and the simulator's script `resyncing_member_is_promoted`, which catches the planted bug `PromoteResigned`.

**Cost.** One more flag in that case, and disk space for the diverged data of the promoted copy's siblings. A configuration has one more field for each removed copy.

**Review.** An independent review read the fix and reran its script, and found nothing.
