# An old catalog took an undeleted volume from every gateway

**How it showed.** An independent test of the operator's tools put back a catalog from between a deletion and an undeletion. The guest got `EIO`, for good if the volume had a new name.

**Cause.** The manager withdrew deleted volumes as it loaded the catalog, before it had heard any node.

**Fix.** It withdraws one, as it lists one, only once it has heard the shard serve. Until then the log refuses a volume that really is deleted.

**Test.** `an_old_catalog_withdraws_no_volume_that_has_been_undeleted`.

**Cost.** None.
