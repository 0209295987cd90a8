# A promotion made an adopted clone again as zeros

**Found by** an independent test of the operator's tools.

**How it showed.** A clone was made during a cut, the catalog was lost, and the clone was adopted. After a promotion it was ready, and read as zeros.

**Cause.** Reports do not name a clone's origin, so the layout ordered an adopted clone like any new volume.

**Fix.** A volume that is adopted while its shard runs at one site and has snapshots gets an origin that no log has. So no log creates it, and a promotion that lacks it names it as given up.
Such a catalog has also missed the records of [E1](E1-purged-origin-of-a-clone.md), so it defers the operator's deletions of whatever may be an origin.
Reporting the origin would let the clone be made again, but would change the wire, and work only once an upgrade is finalised.

**Test.** `a_clone_that_the_catalog_has_missed_keeps_its_origin_and_never_reads_as_zeros`.

**Cost.** A plain volume from the split is given up in the same way, and is not created again empty. The catalog has one more field.
