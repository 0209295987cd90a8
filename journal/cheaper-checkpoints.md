# Cheaper checkpoints

## The problem
Checkpoints took 11 to 15 µs of a write's 61 to 73, over both sites. The guess was that needless copies were the cause.

## Where the time goes
Each column is one `perf` profile of the checkpoints' threads under `peak` on 12,000 volumes, in memory. The machine had up to twice as much work as cores, so these are leads.
The second column is of a build without link-time optimisation, which makes encoding look dearer.

| Share of the threads' time | 0.4.1 | With version 20 in force |
|---|---|---|
| First use of the machine's memory, as the store's files grow | 40% | 37% |
| Encoding the durable state | Over 4% | 24% |
| The rest of the kernel's work for the files | Over 10% | 12% |
| Pauses between bursts, and losing the core | 7% | 7% |
| Our copies, with their misses of the cache | 10% | 7% |
| Layers, zones and allocation | Not summed | 11% |

**So the guess was wrong.** The first row is a cost of virtual machines and of a folder in memory, and ends once a store has stopped growing.
The second is new: at version 20 the whole state is written as MessagePack with names and then compressed, once for every 12,500 writes of a lane.

## The copies
A small program copied and hashed blocks that lay scattered over 800 MB. Each figure is the best of five, in ns a block.

| | |
|---|---|
| Two copies, to a run and from there to a queue of 4 MiB, as on a disk before | 1,434 |
| One copy, to a buffer that stays in the cache | 951 |
| No copy, as if the kernel were given the slabs | 827 |
| One copy, and the whole of the next block is prefetched | 915 |
| **One copy, and the first 256 bytes of the next block are prefetched (kept)** | **732** |

The cost is the first reading of a block that has left the cache, and the checksum must read it anyway. Writing straight from the slabs would save 0.12 µs more.
It would need aligned slabs and a request of many pieces, and a cipher needs the copy. So it was not built.

## What changed
- A block goes straight to the disk's queue, in memory too. The queue keeps each file's writes apart, so that pages of the index and their copies are still joined.
- A burst that takes under 0.25 ms grows up to 256 KiB, so a fast disk has a quarter as many pauses.
- A map or a checkpoint file is written in bursts too. It used to reach the disk in pieces of up to 4 MiB.
- A volume that has not been written is no longer visited by the flush, the fold and the three passes that write zones out.

## What remains
One profile of a release build afterwards, on a quiet machine with 12,000 volumes after 15 s of load. Checkpoints had a fifth of the nodes' time, so **they are still about as dear as in 0.4.1.**
The changes above were not timed by themselves in a lab, where they are smaller than the noise.

| Encoding the state | The kernel's files | Pauses | Layers and zones | Copies | Checksums and prefetching | Allocation |
|---|---|---|---|---|---|---|
| 30% | 24% | 16% | 11% | 11% | 5% | 5% |

The state has each volume's policy three times, each with some twenty names, and nearly all of it is as it was at the last checkpoint.
The next step is to keep layouts and policies encoded between checkpoints, or to leave fields that have their defaults out of the tagged encoding. Either changes the format.
