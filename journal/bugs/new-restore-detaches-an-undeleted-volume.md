# A restored catalog took an undeleted volume from its guest

**Who found it.** An independent test of the operator's tools, with a random operator.

**How it showed.** A catalog's backup had a volume as deleted, which was undeleted afterwards. The restore listed it with no hosts, and its guest's next write got `EIO`.

**Cause.** The restore asked the gateways only for the attachments of volumes that the backup had as live. A catalog on an old disk likewise matched the gateways' volumes by name.

**Fix.** Both ask for those of every volume, by its id. One that is still deleted loses them again once its log has been heard.

**Test.** `an_old_catalog_keeps_the_hosts_of_a_volume_that_has_been_undeleted`.

**Cost.** None.
