# The catalog is never trusted to be complete

**Problem.** The manager's folder can be lost or restored from a backup like any other (P9). The
usual way to drive a cluster, making it match the wanted state, would then delete every volume that
the catalog has forgotten. All of this was reasoned and then tested.

**Options.**
- *Absence means deletion, guarded by a catalog id.* That catches an empty catalog but not an old one.
- *Rebuild the catalog from the nodes.* Nodes know no names, so it would be partial at best.
- *Only tombstones delete* (chosen). Nodes, witnesses and gateways keep what they have until they
  are told by id to drop it. Tombstones are kept for good, for whoever has been away.

**What else an old catalog could have harmed.**
- Nodes ignore old revisions. A revision is therefore at least the time of day in milliseconds, so
  that one number is not given to two layouts, and is raised above any that a node reports, in case
  the clock is wrong.
- A backup may show a group as half founded that went on to hold data. Finishing the founding could
  found it afresh on a wiped node, and undoing it would delete it. So after a restart such a group
  is ordered from nobody, and is deleted only once every one of its nodes reports no later layout.
- A backup may show a group as empty. `group delete` is refused if its nodes report volumes.

**Commands and the reconciler.** A command only writes down what is wanted. One function of the
whole state then records what reports bear out: a founding, a committed volume, an exposure. Gateways
hear only of what it has recorded. A command that times out, or a manager that dies, thus leaves no
step undone, and there is no list of steps in progress to recover.

**Pruning was considered, and is not safe.** Dropping a tombstone once every node and gateway has acknowledged it
overlooks a disk that is rolled back afterwards, a gateway that the manager does not know of, and the restore of an older
backup, which would list the volume again. Each can be of any age. The cost is small: with 0, 1,000 and 5,000 deleted volumes
in one group a backup had 1, 42 and 208 kB, and five runs of `volume create` took 47 to 59, 44 to 64 and 41 to 64 ms.

**What is left.** What the catalog has forgotten keeps working but cannot be listed or managed, and
its names can be given out again, which hides the older volume from hosts. An old catalog also
lists again the volumes that were deleted after the backup. See also [the catalog on etcd](catalog-on-etcd.md).
Since 0.3 [the nodes outrank the catalog](nodes-outrank-the-catalog.md), which replaces the guards above, and what the catalog has forgotten [is shown and can be adopted](bugs/L6-forgotten-groups.md).
