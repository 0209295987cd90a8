# No gateway served a volume that was restored after the loss of its group's disks

**How it showed.** An independent test of the operator's tools emptied all of a group's disks, made the group again, and ran `backup restore`. That succeeded, but the gateways kept the name for the lost volume.

**Cause.** Such a group leaves no tombstone. A restore names its volumes by a rename, and a gateway let no rename take a name that it had for another volume.

**Fix.** The listing with the later revision has the name. An old catalog's listing is older, and so still takes none back. Withdrawing the lost volume instead would hide it if its disk turned up.

**Test.** `a_renamed_volume_takes_a_name_that_an_older_listing_has_kept`.

**Cost.** None.
