# A catalog from before a rename took every attachment from the volume

**How it showed.** An independent test of the clients restored such a catalog, and the running guest got `EIO` for good.

**Cause.** A renaming revokes every older epoch, and only the lost catalog and the gateways had the new one.

**Fix.** The log has the renaming's epoch, so `follow_revocations` gives it to the hosts that have not been detached, as the rename did.

**Test.** `an_old_catalog_keeps_just_the_hosts_that_have_not_been_detached`.

**Cost.** A catalog from before a deletion and an undeletion brings back the attachments that the volume had then.
