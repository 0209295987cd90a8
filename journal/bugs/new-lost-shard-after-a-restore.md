# After `catalog restore`, a group with a lost shard could never be recovered

**How it showed.** An independent tester of the operator's tools lost both disks of one shard and the catalog, and restored a current backup. `group promote --give-up-lost-volumes`, which `status` advised, was refused every time.

**Cause.** The command needed every volume of the record to be confirmed. Only a copy in service confirms a restored volume, and a lost shard has none.

**Fix.** The command no longer needs that, of any shard, since the other shards may not serve before the promotion either. It still needs the nodes' newest layout and a report from each other shard.
The restored volumes of the lost shards reach the layout as given up. An old record may have a volume in the wrong shard, so one that a copy of another shard reports is left alone.
A volume that stays unconfirmed is in no layout, so the empty copy does not create it.

The same tester saw that after `catalog adopt` the preview said that the lost shard had no volume. It now says that the catalog lists none.

**Test.** `a_lost_volume_is_given_up_after_a_restore_unless_another_shard_has_it`.

**Cost.** None.

**What remains.** A lost volume that the catalog has forgotten is not named in the preview, and gateways keep its name. Its hosts get errors.
`known_issue_a_preview_does_not_name_a_lost_volume_that_the_catalog_has_forgotten` shows it. Only gateways know such a name, and they also keep the names of volumes whose deletion they have missed. No fix has been tried.
