# Rollback and clones

**Problem.** Give a volume the contents of a snapshot, in all shards at one instant, without breaking what [linear chains](snapshots.md) make simple: resync, the scrub, dirty bitmaps and diverged data.

## Where the branch lives
| Option (all but the last only reasoned about) | Why not |
|---|---|
| The sequencer logs writes of the blocks that differ | It takes as long as the damage is large, sends all of it over the link, needs the space again just when ransomware has used it up, and makes no clone. |
| Trees in the protocol | A joiner would have to work out from two lists whether its own top layer was kept or undone, which needs a history. Diverged data, salvage and the search by checksum all assume that staged layers lie on the old volume. |
| **Trees in the store alone (chosen)** | A copy that misses a rollback gets it as ordinary blocks, by a comparison. |

To the protocol, a rollback is a write of whatever may differ. The store pushes an empty layer that lies on the snapshot's. An image's "layer" is then the layers on its way down that its parent does not read, and those that only the parent reads.
Members' layers were already allowed to differ, so a member that shares and one that has copies need nothing new. A dirty bitmap is that same set, so backups needed no change.

A layer stays while any image reads it. So the store is safe whatever is deleted, and the refusal to delete a clone's snapshot is the manager's alone.
A layer that no snapshot pins any more can lie under two images, and a repair reaches only one. The scrub therefore reads it through each.

**Why the resync begins again.** Only the store knows which blocks a rollback changes. Listing them later is not enough: if the kept snapshot is deleted first, its staged block shows through where the volume equals the joiner's old one.
A fresh comparison cannot go wrong that way. It costs a read of the shard at both sites, and whatever had been staged.

**Clones** were at first sent whole, so a hundred clones of one image might never fit on a new disk. Now the source lists a clone that the joiner lacks against its origin, and the joiner puts the origin beneath it at the admission.
Nothing is staged on top of another volume's staged layer, so the order does not matter. If the origin goes meanwhile, the resync begins again.

## All shards or none
A snapshot that reaches only some shards is deleted and tried again. A rollback cannot be.

| Option (all but the last only reasoned about) | Why not |
|---|---|
| One entry under the snapshot's hold | A hold can run out in one shard. |
| The manager closes all shards, and then has them roll back | The group is down for as long as the manager is, a lost catalog strands it, and the simulator would not run the code that decides. |
| **Each shard prepares under the hold, and polls the others (chosen)** | Shards of a group that has ever had a rollback stay connected. |

There is no coordinator's decision to lose. A vote is a committed entry, also a "no", so a stale member or a stopped clock cannot give a wrong one. A promoted site's logs are a cut that keeps causes before effects, and its shards finish or abort from there.

An order is valid for one configuration and above the last revision that was carried out. Otherwise a copy that has lost the manager, and takes over a day later, would roll the group back again. The manager renews the configuration while the command waits.
A withdrawn order never deletes the kept snapshot, since the rollback may have happened. The shards delete it themselves when they abort.

## What the simulator and the model found
`--snapshots --restores` counts a rollback or a clone as a write of every sector, so all other checkers go on judging. Values are then no longer unique, which weakens them, and so it is a campaign of its own.
- A checkpoint completed a partly written block from the layers before it in the stack, which a rollback had undone. 165 of 300 seeds failed, and so did the store's model.
- A promoted copy logged a clone of an image that it had released, and got a volume of lost sectors: 1 of 1,000 seeds.
- A volume that is created between a snapshot's order and its instant is in the snapshot, so a rollback emptied it while the command called it unchanged. That was first taken for a mistake in the check. The order now names the volumes to spare.

Two failures were mistakes in the checks, and only their author has judged the corrections. A process that a manager
with no reports has vouched for counts as older than every rollback, as it does for detachments.
P2 also demanded that a former survivor save what a clone or a rollback had restored, although the promoted site had made the same one. That is now forgiven if the admitted image still has it.

Five of the six planted bugs fail within 13 seeds, and `ResyncMissesOrphan` within 105.

## On real processes
A development build, on a shared machine with a load of 20 to 40.
- The command took 0.11 to 0.41 s for 1,000 empty volumes of 67 GiB in three runs, and 0.08 s for a clone. It was not measured with large volumes or under `peak`.
- In 54 rollbacks of four volumes on two nodes a site, a node, a site, both sites, the link or the manager failed within 90 ms of the command. Each ended in all shards, with one kept snapshot that had the last writes.

## An image from the split (L22)
[That break](bugs/L22-crossed-group.md) remains: a promotion may join one shard as of a split with another as it is now. If each shard of a survivor took a snapshot as the other site left, the newer ones could be rolled back to it.

**Space** is not what stands in the way. Such an image holds the blocks that had data and are then overwritten, which is at most what the other site needs for staging. On a full volume of 128 MiB, 32 MiB of
4 KiB writes from fio made a snapshot hold 28.3 MiB if uniform, and 15.5 MiB with `zipf:0.9`. At those shares, three hours of 250,000 writes a second would hold 5 to 10 TB, which is about 1% of 12,000 volumes of 67 GiB.

It was not built, because it needs all of these.
- The promotion and the rollback must be one step, or hosts see the joined images in between. That is a change to the configuration and to the witness.
- The shards take their images without a hold, so it must be shown that no tail of the old view has a write that followed one of the new.
- Every volume gets a new layer and every shard a sync in the stampede, which was not measured.

What works today is a scheduled snapshot and a rollback after the promotion, which `crossed.rs` tests. That goes back further than the split, and keeps the joined images as a snapshot.

## Weak spots
- Requests fail for the two commits of a rollback, even if it then aborts. They could wait.
- A rollback during a split is not counted among the writes at risk. The preview of a promotion names it.
- What the snapshots between a rollback and its target hold is overestimated, and the target counts as holding nothing.
- The scrub reads each clone whole.
