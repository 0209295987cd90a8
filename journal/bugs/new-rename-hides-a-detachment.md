# An old catalog attached a detached host again, if the volume had been renamed

**How it showed.** An independent test of the clients renamed a volume with two hosts, saved the catalog, detached one host, and restored the catalog. That host overwrote the guest's data.

**Cause.** A renaming gives all hosts one epoch. A detachment spares the other hosts' epochs, and so spared its own. All four places that drop an old attachment went by the epoch alone.

**Fix.** They share one function, `follow_revocations`, in which an attachment from a renaming ends by its name's detachment. An epoch for each host would not have mended the records that exist.

**Test.** `an_old_catalog_keeps_just_the_hosts_that_have_not_been_detached`.

**Cost.** None.
