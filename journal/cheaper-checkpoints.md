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

## The state, encoded once
A lane's state on 12,000 volumes has 260,000 structs and a million fields. Two thirds are its 600 layouts and their wanted fences, which list all of a group's volumes in every lane.
In a profile of the nodes at 60,000 writes a second, encoding took 6.5% of their time. The lanes spent about 3% more on copying the replicas that they changed meanwhile.

| Option | Verdict |
|---|---|
| Write version 20's fields by position | Reasoned only. Each further field would need a new format. |
| Save the whole state seldom, and the records without their payloads in between | Reasoned only. Tails, staging and kept sectors need payloads, so recovery would get a second kind of replay. |
| Put layouts in the files of parts, which are written once | Refused. Those are not encrypted, and a layout has its group's key. |
| Only list each struct's names once | Built first. Without LZ4 the file grew from 1.7 to 3.0 MB, and finding each struct's type by its name was a third of the encoding. |
| **That, with types found by address, and layouts and wanted fences kept encoded until they change (chosen)** | The reader expands it to what was stored before, so there is one decoder, and fields can still be added. |

With the longer bursts below, the checkpoints of both nodes took 13.2 s of CPU time for 640,000 writes on 12,000 volumes, where they had taken 22.7 s. That is one run each on a busy machine, without link-time optimisation.

The price is a longer file: 2.05 MB at rest in place of 0.96, since nothing compresses it as a whole. With four lanes that is about 2% more bytes for the disk.

**A surprise** was that an overloaded lane's state also holds its uncommitted writes: 2.4 MB at one moment, beside 2.8 MB of everything else. They are now copied less often on their way to the file, but are still written twice.

## Pauses, and the reuse of pages
A release build with switches ("Try remedies for checkpoints' cost and for the tail on a shared disk") on a quiet machine, with `peak` at 200,000 on 3,000 volumes in memory.
Each figure is the checkpoints' CPU time in one run of 6 s, in seconds. This build listed names once, and kept nothing encoded.
Two runs that the hypervisor disturbed are left out: 11.9 with short bursts, and 9.9 with long ones. The commit no longer has the switches for bursts, since the long ones shipped first.

| Before | Names once | And bursts of only 64 KiB | **And bursts of up to 1 MiB (kept)** |
|---|---|---|---|
| 10.5, 9.6 | 9.4, 8.0 | 10.1 | 7.0 |

Bursts had stayed short in memory because their own copying counted as a delay for the journal. Now only the time that the thread waits for the disk counts.

Filling gaps of eight blocks or more before a heap has its share of spare space made the files about a tenth smaller after 20 s, in one run on a busy machine.
On a disk it took 222,000 requests in place of 153,000, and the p99 at 100,000 was 27 ms in place of 17. So it did not ship.

**Not measured:** what all this does to the most that a quiet machine carries on 12,000 volumes, the longer bursts on a disk, and what encryption now costs.
