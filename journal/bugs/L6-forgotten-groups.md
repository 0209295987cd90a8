# L6: The manager ignored the groups and volumes that the nodes reported and its catalog lacked

**How it showed.** On an empty or old catalog, `node drain`, `wait settled` and `node remove` all succeeded for a node that held a forgotten group, and the wipe that
follows destroyed it. `status` said that nothing was at risk while such a group ran on one site. A repeated `volume import` gave the names of live volumes to empty ones,
so hosts read zeros. `catalog backup` replaced the good backup with the empty catalog. With no backup, nothing could bring the group back.

**Cause.** The manager kept the reports, but everything that read them walked the catalog's groups alone.

**Fix.** `rules/unlisted.rs` builds a record of each such group from the reports, outside the catalog. `status`, `wait`, `doctor`, the metrics and a node's holdings use it like
any other, so a forgotten group that is in sync passes `wait in-sync` and one that is exposed does not. A group counts if a node holds a volume or diverged data of it, or if
one of its members has not reported yet. While anything is unlisted, `volume create`, `volume import` and `catalog backup` are refused. The command line also keeps a backup that lists more than its
successor, which covers a manager that hears nobody.

`catalog adopt` puts the records into the catalog as if they had been restored. It asks the gateways for the volumes' names and attachments, which only they still have. A later restore
replaces the names that had to be made up. A gateway applies an order under every name that it has for the volume, so a name that the catalog has lost still follows detachments and deletion.

Adopting without a command was rejected. Any node can invent a group and its key, and would then write to the catalog and place copies on other nodes. It would also
give up the names and attachments of a backup that is about to be restored.

**Test.** The manager's tests in `unlisted.rs`, `a_backup_that_lists_what_its_successor_has_forgotten_is_kept`, and, with real processes on both catalogs,
`with_no_backup_the_volumes_are_adopted_and_can_be_moved`.

**Cost.** No volume can be created between the loss of the catalog and a restore or an adoption. A node that invents a group has the same effect until it is removed.
The gateways' sync route has a new version. There is one new command and one new route.

**Review.** An independent review found that [a name could still be given out again](new-name-given-out-again.md), and that an adoption lost the names of volumes that were
first reported while it ran. Both are fixed. It found no way for an adoption or a deletion under way to erase data.

A later review found two more, each with a test that failed. With an empty catalog and nobody heard, `wait in-sync` and `wait witness` succeeded. The first now needs a witness or every node of one site
to have reported, and the second a witness (`a_manager_that_has_lost_its_catalog_and_hears_nobody_does_not_end_a_wait`). And once a group's id had become a string, the command line no longer kept a backup for a forgotten group that had no volumes.

**What remains.** A group's name is known only to the catalog and its backups. The review's entry describes the case in which a volume's name is still given out again.
