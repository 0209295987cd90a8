# The manager refuses the reports of a large node

**Found by** an independent test of the limits, on `342a106d`. 0.4.1 did not have it.

**How it showed.** With 3,000 groups of four volumes on one pair of nodes, a cut made the manager refuse every report of both. With 600 groups of 20 volumes on 16 lanes, an orderly restart was enough. `status` then showed every group as unavailable, and the writes at risk as uncounted.

**Cause.** One process's statuses could weigh 256 MiB, whatever the catalog had placed on it. A status weighed eight times its encoded length, and once it used a field of version 20 that length included the name of every field.

**Fix.** Names weigh nothing. The limit applies only to what exceeds an allowance for each copy that the catalog has placed on that node, which grows with the group's placements, volumes and snapshots. Witnesses and diverged data have the same rule. The other option was to count only groups that the catalog lacks, but a stolen credential could then report statuses of any size for those that it has.

**Tests.** `one_process_can_add_what_the_catalog_calls_for_but_not_groups_without_end` and `the_names_of_fields_weigh_nothing`.

**What remains.** `status` shows a node whose report is refused as silent. After the loss of the catalog a node has no allowance until its groups have been restored.
