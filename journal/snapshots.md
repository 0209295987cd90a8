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
A repair in one layer also mends the images above it, and at first a resync did not send those again: a joiner was admitted with lost sectors that its source could read (`decay` with `--snapshots`, seed 970002712 of `f1238eb9`).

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

At first one snapshot gave way every 10 s. On a disk of 256 MiB, with one snapshot a second and 5 MB/s of writes, 11 of the 15 writes after it filled got `ENOSPC`. Now the manager frees about 6% of such a disk at once,
its pause ends when there is room, and a lane that has snapshots holds writes for up to 5 s. The same load then had no error and no write over 0.4 s, while 23 gave way (one run each; the three changes were not measured apart).

A joiner first kept deleted snapshots until its admission. If they filled its disk, it never had room to be admitted, whatever the operator deleted. It now **releases** one that the layout
deletes and the source lacks: the images go, and the mark stays. Removing the mark too would leave two promoted copies with different lists for ever. Unpinning in the store alone
would let a promoted copy send zeros for the image.

## What the simulator found
`--snapshots` adds an operator to any scenario. It compares every image on every disk that it recovers, checks the order of writes across shards, and checks that blocks are still shared.
- A layer with pins but no chunk was not set aside when staging began again, so a snapshot was pinned twice, the second time too high. It failed 13 of 4,600 seeds.
- Two planted bugs in the hold passed 400 seeds each: on a quick network no write fits between two shards' entries. The simulator now delays the word to take, while hosts write.

Two failures were mistakes in the checks, and only their author has judged the corrections.
- The simulator ordered a deletion after the run had converged, and looked 0.2 s later, before the sequencer had heard. It now waits for as long as convergence may take.
- The audit took zeros for old data if the trim was sent while `snapshot create` ran. The saved record passes now that such a trim counts.

`IdFromOrder` is the rarest planted bug, at 3 of 1,100 seeds.

## Backup
A dirty bitmap is the union of the layers between two pins, so it needs no state of its own and survives whatever the snapshots do. The command is an ordinary client of it.

| Option (all but the last only reasoned about) | Why not |
|---|---|
| Run `qemu-img` | It cannot resume, checksums nothing, and must be installed. |
| qcow2 with large clusters and subclusters | A scattered change makes a sparse file 32 times its size, which not every copy keeps sparse. |
| **qcow2 with clusters of 4 KiB, appended in order (chosen)** | The clusters grow above 8 TiB. A trim costs 0.2% of its length. |

Appending makes the file's length and an offset all that a resumption needs. The base is a snapshot with a random name, so a copied folder or a promotion can only cost a full copy.

Pruning and restoring share one reader, which merges a chain in order. Committing an increment into its base in place would write less, but a crash would then leave neither point.
A restore keeps no record of its progress, since the folder may be read-only. It knows its volume by a name made from the task, and finds its place by comparing.

## Measured
One lab with four lanes, a development build, on a shared machine with a load of 60. A group of 1,000 volumes got 2,400 writes and 800 reads a second of 4 KiB from fio, on eight of them.
A group without snapshots got the same. Each phase ran once, for 10 to 22 s. The figures are of writes, as p99 / maximum in ms.

| Phase | With snapshots | The other group |
|---|---|---|
| Before any | 13.4 / 58 | 13.7 / 57 |
| 24 are taken, in 0.2 s each | 12.5 / 23 | 12.8 / 29 |
| 24 exist | 13.0 / 32 | 13.2 / 32 |
| The oldest is replaced, eight times | 12.4 / 39 | 12.8 / 28 |

That bounds the hold, and says little about `peak`, or about reads whose index does not fit in memory. Neither was measured.

Later, `scripts/bench-snapshots` ran `peak` at 100,000 writes a second on 1,000 volumes, in memory, with a release build on 32 quiet cores. Each case ran twice. 400,000 a second was not tried.

| Case | p99 of writes, ms |
|---|---|
| No snapshot | 3.02, 3.37 |
| 24 of every group, and every group's oldest deleted twice in 8 s | 2.78, 3.02 |

In the seconds in which a group of 1,000 volumes got a snapshot, its longest write took 43, 8, 8 and 7 ms, and in the second run 57, 7, 8 and 10. The first stalls the other groups just as much, so it is not the hold.
It opens 48 sockets at each node, whose handshakes cost each lane 10 ms of CPU. The first guess was the kernel's table of files, since a test program slept 16 and 31 ms when that doubled.
But only the emulated link's table grew in a local run. Every process now grows it at its start anyway. What that gains was not measured.
Now only the sequencers connect. That is 24 sockets, none across the link, and the first snapshot's extra CPU fell from about 17 to 8 ms a lane (one run each, a busy machine). The longest write was not measured again.

With 12,000 volumes on 40 hosts, one snapshot a second made each gateway write 18 MB/s and use a quarter of a core, since each new revision saved its whole directory. The snapshots' names now have a file of their own.

## Weak spots
- Each snapshot or deletion ends a resync's attempt, and with it the slowing of hosts that lets it converge. That matters only with one every few seconds.
- A block that only a snapshot has is not salvaged from a copy that is out.

## Not built, and how it would fit
- **Backup** copies one volume at a time.
- **Rollback and clones** have [since been built](rollback-and-clones.md).
- **L22.** A survivor could log a snapshot as it leaves the other site. See [what that needs](rollback-and-clones.md#an-image-from-the-split-l22).
