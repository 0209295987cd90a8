# Snapshots

**Problem.** P11: one state of all a group's volumes, the same in every copy, for ever. A copy that was away must get the snapshots that it missed without their
blocks crossing the link once for each, and shards share no order.

## One idea: layers that are renamed
A volume has a chain of images: its snapshots, then itself. Each image owns the layer written since the one before. Taking a snapshot gives the volume's layer to
the snapshot. Deleting one gives its layer to the next image. Nothing else ever happens, and `log/snapshots.rs` calls either a `Move`. The store, the dirty maps, the
lost sectors and a joiner's staged layers are all kept by image, and all follow the same moves. An image has a `VolumeId`, so reads, fetches and chunks needed no new message.

In the store a snapshot pins one layer of its volume's stack, and folds stop at pins. [The earlier design](batched-index.md) gave each snapshot a stack of its own, which
is quadratic in the checkpoint and lets two stacks name a layer. Pins keep "one layer, one stack", at the price of one new field.

## Resync
| Option (all but the last only reasoned about) | Why not |
|---|---|
| Leave the volume's dirty map alone, and send each snapshot besides | A block written during the split crosses twice, and is stored twice. |
| Resync to the oldest missing snapshot, admit, then the next | A copy that is not current would need a second kind of admission, and its old image would be gone meanwhile. |
| Send each move in the stream of chunks | Reads, the path's queue and resumed attempts would all have to keep it in order. |
| **A move ends the attempt, and `Begin` carries the source's snapshots (chosen)** | Costs a round trip and the chunks in flight. The joiner derives the moves from the two lists, so nothing can be missed. |

A source that is behind the list which the joiner has followed cannot resume, since no move can be undone. It compares instead.

**By comparison.** Only the oldest image that the joiner lacks is compared by digest, with the joiner's volume. Later ones are listed from the source's index. The order matters:
if the oldest went first and were then deleted, its staged block could show through where the next image equals the joiner's old one, and no digest would see it. So the newest goes first.
The place is kept as a **level**, the index of the layer's parent, which no move changes. The scrub's cursor uses the same, so hourly snapshots restart neither.

**Scrub.** Each member reads only its own blocks of a layer, so a shared block is read once and repaired in the layer that owns it. Members' layers may differ harmlessly after a resync or
a repair. Where their lists differ, one step reads the whole image. It misses only a trim that one member has and another lacks.

## One instant
| Option | Why not |
|---|---|
| The manager holds and releases | Its exchange is a long poll, and writes would wait for it. |
| The witness relays | 10 ms away, and may be down. |
| A gateway coordinates | Its lanes each own some shards, and the group may have no gateway. |
| **The first shard's sequencer, over the connections that crossed shards already use (chosen)** | |

It asks all whether they are ready, so that a shard which is down holds nobody. Then it holds all, and when all are held each logs the entry and goes on. The hold is volatile, and ends by itself.
A shard whose hold ran out never logs that try, and the manager orders another.

The node draws the snapshot's id, and the manager only names the order. Otherwise a promoted site with an old layout takes "the same" snapshot again, and the returning survivor
takes it for one that it shares. The planted bug `IdFromOrder` shows that.

## Space
The manager deletes the oldest snapshot when a member has no room for staging, 2% of the disk before hosts get `ENOSPC`. A rule in the nodes would work without the manager, but would delete
one shard's part of a snapshot, and would have to know about locks. What a snapshot holds is estimated from the leaves' ranges, since the exact figure needs the pages.

## What the simulator found
`--snapshots` adds an operator to any scenario. It compares every image on every disk that it recovers, checks the order of writes across shards, and checks that blocks are still shared.
- A layer with pins but no chunk was not set aside when staging began again, so a snapshot was pinned twice, the second time too high. It failed 13 of 4,600 seeds.
- Two planted bugs in the hold passed 400 seeds each: on a quick network no write fits between two shards' entries. The simulator now delays the word to take, while hosts write.

## Not built, and how it would fit
- **Backup and restore.** A client of the dirty bitmaps. It should name its base by the snapshot's id.
- **Rollback and clones** need a stack that branches: an image whose parent is a snapshot in another chain. The pinned layer must then outlive its snapshot, and `moves_to` must learn trees.
  Rollback could instead copy the blocks that `Query::Written` lists, under a fence, with no new structure.
- **Undelete** is the manager's alone: keep the volume in the layout for a day, under no name.
- **Schedules and locks** are the manager's too. A lock that binds administrators must be in the log, so that `DeleteSnapshot` is refused there.
- **L22.** A survivor could log a snapshot as it leaves the other site. Not tried.
