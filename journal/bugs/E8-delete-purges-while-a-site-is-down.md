# E8: a plain `volume delete` erased for good

**Found by** an independent test of the operator's procedures.

**How it showed.** One site was down during the upgrade from 0.3, or while a lost catalog was adopted. The manager stayed at version 17, and `volume delete` purged the volume that its help promised to keep.

**Cause.** The manager learnt the version only from more than half of the nodes, which one of two equal sites never has. Below version 18 it turned a deletion into a purge.

**Fix.** Below version 18 a deletion without `--purge` is refused. Two marks are believed however few nodes are heard, and after 6 s all the nodes of one site are enough for folders without marks.

**Tests.** `a_volume_that_cannot_be_kept_is_erased_only_by_a_purge` and `one_site_is_enough_to_learn_the_version_with_marks_or_without`.

**Cost.** A script that deletes volumes while version 17 is in force needs `--purge`.
