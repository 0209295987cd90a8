# A release fenced every writer of a shared volume

**How it showed.** An independent test of grants found it, on a volume that had had a holder before it was shared.

**Cause.** The release raised the plain seat's floor to the present, and writers without a seat are checked against that.

**Fix.** From version 19, on a shared volume that floor only passes the seat's own grants, and anonymous writers go on.

**Test.** `a_release_spares_the_other_writers_only_of_a_shared_volume`.

**What failed.** The first fix spared newer grants on every volume, and changed the model to match. An independent review showed that a release then no longer stopped a migrated guest that had yet to write. Both were undone.
