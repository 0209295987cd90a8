# A catalog from before a rename took every attachment from the volume

**How it showed.** An independent test of the clients restored such a catalog, and the running guest got `EIO` for good.

**Cause.** A renaming revokes every older epoch, and only the lost catalog and the gateways had the new one.

**Fix.** The log has the renaming's epoch, so `follow_revocations` gives it to the hosts that have not been detached, as the rename did.

**Test.** `an_old_catalog_keeps_just_the_hosts_that_have_not_been_detached`.

**Review.** An undeletion is a renaming too, so the first fix revived the attachments that a deletion had ended. An independent review let a removed host overwrite a volume in that way.
A rename now notes in the log that it has kept its hosts, under two reserved names, and no other renaming is crossed. The test is `an_old_catalog_revives_no_attachment_that_a_deletion_has_ended`.

**Cost.** Two more numbers for a renamed volume. A rename that 0.4.0 made has no such note, so a catalog whose disk goes back across it still loses the attachments.
