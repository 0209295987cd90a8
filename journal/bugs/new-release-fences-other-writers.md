# A release fenced writers that were no holders

**How it showed.** An independent test of grants found it. `volume release` stopped every writer of a shared volume that had once had a holder, and a newer guest of an `auto` volume that had only read.

**Cause.** It raised the seat's floor to the present.

**Fix.** From version 19 the floor rises only above the seat's own grants, and the anonymous writers of a shared volume go on. A locking claim that nobody has shown is released as before, since its guest has a newer grant.

**Test.** `a_release_fences_no_newer_grant_and_no_other_writer_of_a_shared_volume`. The model of grants had expected the old rule, and now requires that newer hosts are served.
