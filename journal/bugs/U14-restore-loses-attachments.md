# U14: a restore lost the attachments since its backup

**Found by** a review of the project's own documents.

**How it showed.** A host that was attached after the backup lost its volume at the restore. Once it was attached again, the detachment of any other host fenced its old connection.

**Cause.** The restore replaced the gateways' newer listings with the backup's.

**Fix.** A restore takes attachments from the gateways too, with their epochs, as an adoption does. Those that the backup or the nodes know to be revoked are left out.

**Test.** `a_restore_keeps_an_attachment_that_is_newer_than_its_backup`.

**Cost.** A restore waits up to 3 s for the gateways, and believes them about attachments.

**A catalog whose own disk goes back** lost them too. A new manager now gives a running gateway no orders until it has its directory, and takes the attachments that neither the catalog nor the logs know to have ended.
It believes one gateway only about its own, and needs two for any other, so that one stolen credential attaches nobody else. The test is `a_catalog_whose_disk_goes_back_regains_the_attachments_that_have_not_ended`.
An independent test of the operator's tools then lost one that had been detached and made again: the gateway's word was dropped while the catalog still had the older one. It is now kept, and counts once that has ended, unless a later detachment is known.
The test is `a_catalog_whose_disk_goes_back_regains_an_attachment_that_has_replaced_its_own`.

**What remains.** Such a host can get errors until that is saved. An attachment is still lost if too few gateways that know it are running when the manager starts.
The lost setting and the volume that is listed as ready, which [the manual](../../docs/dev/catalog.md#an-old-catalog) describes, were not attempted.
