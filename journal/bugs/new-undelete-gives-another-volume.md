# After a restore of the catalog, `volume undelete` brought back an earlier holder of the name

**How it showed.** An independent test of the operator's tools renamed a volume and deleted it, made and deleted another under its first name, and restored an older catalog.

**Cause.** The log keeps no name for a deleted volume, and the catalog took its own for the last.

**Fix.** If the catalog has missed a renaming, the deleted volume is listed under its id.

**Test.** `a_deleted_volume_is_not_listed_under_a_name_that_it_had_given_up`.

**Cost.** None.
