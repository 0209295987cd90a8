# The store without the page cache

## The problem
A node's 50 TB fit in no cache, and the cache did harm. On XFS a cold buffered read holds the file's lock, so a checkpoint's writes waited for the reads.
A read with `RWF_NOWAIT` on the node's own thread could wait for ext4's extent tree, and once stopped that thread for 2 s.

## The design
Data and index files are opened with `O_DIRECT`, unless they are on tmpfs or the file system refuses.
- Each user of the disk queues its writes in one aligned buffer, joins adjacent ones, and sends a burst through the ring of the deep reads (`disk/batch.rs`). The queue is in `FileDisk`, so recovery has it too.
  A write that fails there is repeated by itself, so errors and waits for space have one path.
- The pages that a checkpoint announces are read 32 at a time. That replaces `fadvise`.
- The node's thread reads no file on a disk. Hosts' reads keep 2,048 pages of the index a lane, found by their checksums, so nothing has to be invalidated. The cache's gain was not measured by itself.

**A killed process does not wait for its ring.** Its lock on the folder could go while a write is still in flight, and that write could land on the next process's block.
Each file of the store therefore has a shared lock, which a request in the ring keeps alive, and a start waits for those. This is reasoned from how the kernel counts references: the test holds a file open instead.
Registering the folder's lock with the ring would have held it after every kill.

## Figures
Writes beside 1,900 cold reads a second of 2 ms each, on a loop device, by the script that had found the fault. One run on a busy machine; the earlier figures are from another day.

| | Writes a second, before | Now | p99, before | Now |
|---|---|---|---|---|
| XFS | 2,700 to 2,800 | 22,800 | 780 to 900 ms | 36 ms |
| ext4 | 7,600 to 8,900 | 18,500 | 82 to 105 ms | 41 ms |

The rest is a release build on a quiet machine with one virtual disk and ext4, with a variable to choose the mode. **Everything fitted in the page cache,** which favours it.
One engine with 4 GiB, overwritten twice, under uniform writes with 0.15 reads each (`examples/load`). One run each.

| | Page cache | Direct |
|---|---|---|
| The most carried, writes a second | 135,000 | 140,000 |
| The checkpoint's CPU then, µs a block | 4.0 | 3.1 |
| At 20,000 a second, p99 of writes and of reads, ms | 1.0, 0.4 | 0.9, 0.8 |
| At 60,000 a second | 1.9, 0.5 | **49, 21** |
| CPU for a read that goes to the disk | | About 90 µs |

The 49 ms came before ripe zones were [merged first](batched-index.md#wrong-guesses), which is its likely cause. It has not been measured on a quiet machine since.

The whole system, with both sites on that disk: `peak` on 3,000 volumes for 6 s. The figures are the writes' p50 and p99 in ms.

| Writes a second | Page cache | Direct |
|---|---|---|
| 40,000, twice | 4.4 and 15; 4.4 and 13 | 5.8 and 15; 5.9 and 20 |
| 80,000 | 7.7 and 22 | 10.7 and 18 |

**So a store that fits in memory has lost:** its median is a third longer on a disk that is already the limit. The reads that now reach the disk are the likely cause, and a large store would have had those anyway.
Most of a read's CPU is the sleep, the wake-up and the exit to the hypervisor.

## Not done
- Large writes still reach the disk twice, in the journal and in the store.
- Hosts' reads take a thread each. A ring that the lane polls would save two wake-ups.
- The map's log and the checkpoint files still pass through the page cache. They are synced at once, and read only at a start.
- No run was as long as minutes or had ten times the memory, and none was set beside fio.
