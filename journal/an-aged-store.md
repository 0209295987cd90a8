# The store's design, chosen again on an aged store

*This describes `64be1f4`, [an attempt that did not ship](refused-write-path-work.md).*

## The problem
A node must take 400,000 random writes a second, spread over 3,000 thin volumes, and must stay fast when its store is large and has long been
overwritten. The `load` example of `twinsite-storage` drives one engine with such traffic, and can age its store first. On tmpfs it showed that the
checkpoint's one thread took 4 to 5 µs a write, which limited a node to about 230,000 writes a second. It had three causes.

- A write rewrote an index page unless a neighbour in the same checkpoint did. With sparse addresses that was 0.85 pages a write, or 0.45 under skew.
- The same thread copied, checksummed and wrote the data.
- Each checkpoint copied the whole map and sorted all the segments, and now and then wrote the whole map out.

**Every figure here is from a shared machine with a load of 30 to 60 on 32 cores.** Counts and bytes are reliable. CPU times vary by a third between runs,
and rates and latencies say little.

## The data: fill gaps, or clean a log
The `designs` example counts the I/O of both designs for 16 GiB that has been overwritten seven times. It is a model, and does no I/O. Its log takes each
payload once. Its cleaner chooses segments by cost and benefit, reads them whole, and writes the survivors to a separate head. The last two columns price the
counts as [fio measured](store-layout.md) this disk: 2.4 µs for each block moved, and 12 µs for each random request.

| Full | Traffic | Ring and gaps: blocks written, random requests | Log: blocks written, and as many read | Gaps, µs | Log, µs |
|---|---|---|---|---|---|
| 50% | Uniform | 1.99, 0.20 | 1.26 | 7.2 | **6.0** |
| 50% | Skewed | 1.77, 0.16 | 1.43 | **6.2** | 6.9 |
| 80% | Uniform | 1.99, 0.63 | 2.74 | **12.3** | 13.2 |
| 80% | Skewed | 1.77, 0.47 | 2.70 | **9.9** | 13.0 |
| 89% | Uniform | 1.99, 0.79 | 4.94 | **14.3** | 23.7 |
| 89% | Skewed | 1.77, 0.58 | 4.38 | **11.2** | 21.0 |

**The ring and the gaps stay.** The log wins while there is much free space, and for large writes, but not at the 80% that matters. On tmpfs, where a copy
costs more than a request, it would move 5.5 blocks for each write instead of 2. The model's skew has a long cold tail, and a sharper one would favour the log.
On flash, the drive's own cleaner adds to the cost of filling gaps, which the model leaves out. Writing in place [had lost already](store-layout.md).

## The index: buffer entries in memory
- **Sorted runs on disk**, as in an LSM tree. Reasoned only. A checkpoint has about 20 entries for each volume, so a run's page would span many volumes, and
  damage to it would no longer stay within 1 GiB. Reads would need filters, and several pages.
- **Several runs in memory for each layer.** Reasoned only. A block that one run hides in another is freed when they merge, so the log of the map would have to
  replay the merges to know what has been freed.
- **One sorted buffer for each section (chosen).** A section is at least a zone, and is split beyond 512 pages. A checkpoint copies the buffers that it adds to,
  and merges those with the most entries for each page. The buffers are saved in the map's log, which has two copies.

The buffers hold at most 32 entries for each block that half of the ring holds. So `journal_bytes` bounds their memory, and the copying for each write is bounded too.

4 GiB on tmpfs over 3,000 volumes of 67 GiB, with 0.15 reads a write. The old and the new code ran one after the other. A busier run is in brackets.

| | Before | After |
|---|---|---|
| Bytes written for each byte, skewed (1.77 are data) | 2.21 | 1.85 |
| The same, uniform (1.99 are data) | 2.84 | 2.21 |
| The checkpoint's thread, skewed, µs a write | 4.2 (4.8) | 1.8 (2.0) |
| The thread that writes its data | | 1.1 (1.4) |
| Applying writes and answering reads | 3.2 | 1.3 (1.8) |
| The journal's thread | 1.8 (2.1) | 1.5 (1.7) |
| The checkpoint's thread, uniform | (6.9) | (3.0) |
| The best rate seen, skewed, writes a second | 233,000 | 539,000 |

A steady 400,000 a second held for 5 s once. It was never shown for minutes, because the benchmark's own thread did not get a whole core.

On the virtual disk, with 16 GiB in 16 full volumes that are overwritten uniformly, the bytes written for each byte fell from 2.25 to 2.07, and the files
take 19 GiB as before. That store fitted in the page cache. The disk limits both versions, to between 50,000 and 76,000 writes a second on that day.

## The map: no step that grows with it
The allocator changes its bitmap in place, because reads never need it. A new log of the map is filled by a sweep, which adds at most three times a
checkpoint's own changes. `store/scale.rs`, for 60,000 writes with the buffers full:

| Stored | Making the next map, before and after | Most written at once, each copy | Memory at the peak |
|---|---|---|---|
| 1 TB | 0.15 s, 0.06 s | 72 MB, 5.7 MB | 266 MiB, 157 MiB |
| 8 TB | 0.9 s, 0.10 s | 576 MB, 6.0 MB | 1,798 MiB, 1,232 MiB |

The new peaks include the test's first save, which encodes the whole map at once. A checkpoint still visits every section, of which there is about one for each GiB.

## What failed
- **Direct writes from 32 threads** (`3771435d`), with as many active as the pressure required. A write cost 12.8 µs of CPU instead of 6.0, probably because each request
  is submitted by itself, where writeback submits a burst. The rate was no better, and every read of recent data went to the disk. That was one run each.
  Direct I/O should be tried again with io_uring, which submits in batches.
- **Buffering as many entries as memory allows.** The blocks that they hide made the aged store 2 GiB larger. Eight entries for each page are enough.
- **Freeing a saved generation on the checkpoint's thread** saved 0.35 µs a write in applying. It was left out, because it [lost before](slabs.md) in a way that
  CPU time did not show.

## Wrong guesses
- **"Writing each byte once is the least that a store can write."** At 80% full, a cleaner writes more than the ring does.
- **"Reads on tmpfs are answered from the cache at once."** tmpfs refuses `RWF_NOWAIT`, so each read woke a thread, at three times the cost.

## What is left
- **Very large stores.** The default ring allows 2 million buffered entries. Under uniform traffic that gives about three for each page written at 1 TB, and little
  more than one beyond 5 TB. Skew helps, and so does a larger ring. More needs a second level on disk.
- **Restarts** load the whole map, which took 1.3 s for 1 TB.
- **Large writes** still reach the disk twice, and the store still uses the page cache, on one disk.
- **The durable state**, with its dirty maps, is still written whole at each checkpoint.
- **Snapshots.** A frozen layer under a new one needs no copying, and a clone is a second stack over the same layer. Folding and freeing would have to count a
  layer's users. Several disks can each take some of the numbered data files.
