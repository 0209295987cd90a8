# Changes to the index are batched

## The problem
A checkpoint rewrote a page of the index for each scattered write, and [every page is stored twice](index-pages-twice.md). With lanes, the checkpoints' threads were
the first limit: each took 0.7 to 0.9 of a core, the journals backed up, and p99 was seconds at 100,000 writes a second. Each checkpoint also copied the
allocation bitmaps, sorted all segments and checked every leaf, and now and then wrote the whole map.

## Options
| Option | Verdict |
|---|---|
| Keep the entries of a zone without pages in the map (`eeb406db`) | It helps only thin volumes, and not at all once a zone has a page. It was written, never run, and replaced. |
| One buffer in memory for each range of a layer, as in [the attempt that did not ship](an-aged-store.md) | By that entry, little more than one entry shares a page beyond 5 TB. |
| Sorted runs on disk that span volumes | Reasoned only. Reads need filters, and one bad page would harm many volumes. |
| Several runs for each zone, with their blocks listed in memory | Reasoned only. The lists take a quarter of what the entries do, so it gains only fourfold. |
| **A buffer, a spill and a base for each zone (chosen)** | The spill is a second, short list of leaves. It needs no memory but those, and no new kind of page. |

A zone is 1 GiB of a layer. Its new entries go to its **buffer**, at 16 bytes each, and to the map's log, which has two copies. The zone is merged into its **base**
once it has 16 entries for each page there. If the buffers outgrow an eighth of the ring before that, the fullest go to their **spills**, which have up to 64 pages.
A read of a zone with a spill may need two pages. A trim still reaches the pages at once, so that its space is returned.

A page that cannot be read becomes an overlay, as before. It must leave out every block that a newer tier has, so the spill is read into the buffer first.
If both copies of a spill's page rot, they take the blocks of their whole range with them. That can be more than 256 blocks, but stays within the zone.

## What it gains
Bytes besides the block, counted on the simulated disk with 2,048 uniform writes a checkpoint (`store/tests.rs`). Before, both rows cost over 8,192.

| Store | Bytes a write | In the worst checkpoint |
|---|---|---|
| 94 thin volumes of 67 GiB | 245 | 624 |
| 8 full zones, with the buffers that each would have in a lane of 2 to 4 TiB | 938 | 5,072 |

One engine with a ring of 128 MiB on tmpfs, with 4 GiB in 750 thin volumes, overwritten uniformly (`examples/load`). A release build on a quiet machine, one run each.
The first column is the same code with every buffer merged at once.

| | Pages at once | Batched |
|---|---|---|
| The checkpoint's CPU at 100,000 writes a second, µs a block | 7.1 | **3.5** |
| Bytes written for each byte, of which 2 are the journal's and the data | 3.84 | 2.14 |
| The most carried, writes a second | 136,000 | 259,000 |

That memory had been touched before. On a busy machine whose memory had not, the checkpoint took 5.6 to 10 µs, of which 37% was the first touch of tmpfs's pages.
The whole system carried 150,000 writes a second of `peak` either way, with 0.6 of a core less for the nodes. Its p99 was 4.4 ms batched and 3.8 not, in one run each, so **no gain in latency was shown** there.

## No work that grows with the store
- The allocator changes its bitmap in place, and finds the emptiest segment in a tree. Both come from the earlier attempt.
- A chain that has grown long gets a successor, which takes eight times a checkpoint's own changes at each. The earlier attempt had checkpoints refer to both logs.
  Writing the changes to both instead leaves recovery and the checkpoint file as they were.
- A fold ended by writing all of a volume's leaves under a new id. One step now moves them.
- A dropped layer is taken apart a few zones at a time. All its leaves used to go to one list, which every checkpoint copied.

`store/scale.rs`, for 60,000 scattered writes with room in the buffers. The dev profile on a busy machine, against [the earlier figures](checkpoints-at-scale.md):

| Stored | Making the next map | Its changes, each copy | Memory at the peak | Loading |
|---|---|---|---|---|
| 1 TB, before | 0.15 s | 1.8 MB | 235 MiB | 0.4 s |
| 1 TB | 0.06 s | 1.1 MB | 103 MiB | 0.6 s |
| 8 TB, before | 0.8 to 1.1 s | 2.2 MB | 1,798 MiB | 2.7 to 3.2 s |
| 12.5 TB, one lane of a node with 50 | 0.06 s | 1.2 MB | 1,052 MiB | 5.2 s |

The new times include the blocks' checksums, and the new peaks count allocations where the old ones counted resident memory. The load is of a fresh chain in memory. One that is about to be replaced is nearly twice as long.
Lanes now load side by side, where the first used to go alone.

**What still grows.** A checkpoint visits each zone, which is 56 bytes for each GiB. It writes the ranges of zeros of each layer that it changes, and the short list of each 8 GiB span
of a dirty map, which is about 1 MB for a lane of 12.5 TB. While pages are being mended or leaks searched for, it visits every leaf.

## Wrong guesses
- **"Merging can come last."** A checkpoint paces itself to end just in time, so 100 ms of merging after its data can fill the ring. Ripe zones are now merged first. That followed
  a p99 of 49 ms [on the disk](direct-store.md). On a busy machine the p99 then went from 222 and 209 ms to 76 and 169, which proves little.
- **"A small store can buffer too."** It gains nothing, and its map would leave the checkpoint file. If all that waits takes 512 pages or fewer, it is merged.

## Snapshots and clones need no new format
This is a design, and none of it is built.
- A snapshot is an image with an id of its own, whose stack is a prefix of its volume's. A clone is such a stack with a new layer on top. The checkpoint already stores a list of layers for each image.
- A layer's users are the stacks that name it, so no count is stored. It is pinned if it is the top of any stack that another continues. `Stacks::is_valid` must then allow a shared layer.
- Every entry belongs to one layer and owns its block. Merges and the map's steps know only layers, so they work on a pinned one as they are, and no block needs a count.
- `fold` may join two layers only if the same stacks name both. Deleting a snapshot makes that true. A layer that no stack names is already taken apart in the background.
- A joiner stages each snapshot that it lacks under that snapshot's id, as whole blocks. The record that admits them gives their order, so `Stacks` needs no field for it.
- A read tries a buffer and up to two pages in each layer whose zone has any, so the depth of a stack must be limited.

## Not measured
A real store of terabytes, a restart of one, and traffic with skew on a store that needs spills.
