# L105: a purge erased a live volume that had a handle's name

**Who found it.** An independent test of the guards against mistakes.

**How it showed.** A live volume was renamed to `deleted-ID` of another, which was then deleted and purged. The purge erased the live one. Such a name also made every backup of the catalog unusable, and `volume-ID` blocked all new volumes.

**Cause.** The manager makes names from ids, but did not reserve them, and commands found a volume's record by its name.

**Fix.** Every command that gives a name refuses those forms, and commands find the record by id. A deleted volume's handle no longer counts among the live names, so a catalog or a backup that already has both opens, and each command finds the right one. A `volume-ID` that the log has as a chosen name does not count as a lost name.

**Test.** `nobody_takes_a_name_that_the_manager_makes_from_an_id` and `a_live_volume_that_an_earlier_release_let_take_a_handle_stays_apart_from_the_deleted_one`.

**Cost.** A program that creates volumes with such names has to choose others. Those that exist keep theirs.
