# The nodes outrank the catalog

**Problem.** [Only tombstones delete](catalog-deletes-only-by-tombstone.md), but in every other way the catalog won. When a node reported a newer
layout, the manager gave its own old record a still higher revision. Four labs showed the cost. A restore undid `group resume` and fenced a healthy
site. It shrank a volume at a new gateway. `group delete` destroyed a live volume when no node was heard. And an edited size of 8 EiB left a
checkpoint that no node would load again. Reading found more of the same kind:

- A restore undid a change of preferred site, and brought back a pause of resync, a drain, or the removal of a node that had been added again.
- A catalog from the middle of a founding deleted the group, if the group had since moved off all its first nodes.
- A volume whose shard was wrong in a backup was created again in that shard as zeros, or crashed the manager if there was no such shard.

**Options.**
- *A guard for each field*, such as taking the larger size and the larger count of resumes. That works only for fields that never fall, and
  each new field needs somebody to remember it.
- *A version for each field, merged by the nodes.* This is exact even when no node is heard. But it puts a merge into the journal's fold, and it
  still believes the versions in an edited backup.
- *A checksum over the backup.* It stops edits, but not age, and age caused three of the four.
- *The nodes' layout replaces an older record, and only a confirmed record is revised* (chosen).

**The rule.** Each copy reports its layout's settings, which adds about 30 bytes to its status. If a node with a seat has a higher revision than the
catalog, the record takes that layout and that very revision, and keeps only its names. Its volumes are then *unconfirmed*: they are left out of
layouts and directories until a serving copy's table gives their shard and size, and are forgotten if no shard has them. A restored record has
revision 0, so the same happens to it whatever the file says. A new revision is made only after a member of every shard has reported. The
function that raises a revision is private to the manager's rules, so that a new command cannot skip that check.

Nodes do not rely on any of this for what cannot be undone. They check every layout, and delete a group only if the order names every volume that they
know of. The simulator sends both bad orders with every layout, and each rule has a planted bug.

**What it costs.** A manager that starts while a group's current copies are all down cannot change that group's settings until one returns or the
group is promoted. An empty group that does not serve cannot be deleted until it does, unless its nodes all say that they have no data of it.
Such a group would otherwise stay unavailable for good. It is only forgotten, because a tombstone would erase a disk that was merely not mounted.

**Wrong guesses.**
- Taking the nodes' layout under a *new* revision looked natural. But the first node to report may have missed the last change, and the new revision
  would then override the others. Keeping the node's revision lets a later report correct an earlier one.
- Leaving an unconfirmed volume out of the layout altogether looked safe. But its fences went with it, and on a lab a detached host's write landed
  in the moment between a promotion and the confirmation. Fences only move forwards, so they are sent at once.
- Giving a tombstone to a volume that no shard has looked tidy. But a volume listed under the wrong group would then be withdrawn from every gateway for good.
- The first version forgot a deleted volume in the catalog, but left it in the orders for gateways, so an empty gateway listed it. A test with a
  rolled-back catalog showed that.
