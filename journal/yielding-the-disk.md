# Making background work yield the disk

An aged store, a large one and a cold resync all [missed](aged-and-large.md) their [targets](deep-reads.md) for the p99. **They still do.** Of the remedies below, only the short queue was kept.

Every figure is one run of a few seconds, of a release build on a quiet machine of 32 cores, with both sites on its one virtual disk. There were two such machines, A (`dc7007c4`, `exp/first`) and B (`eded7a18`, `exp/second`).
The branch `try-store-probes` has all the remedies, behind switches that change while a lab runs. So each machine's rows share one aged store, of 4 GiB with 1 GiB spare on one lane, and one seed.

## The disk
It acts as one queue. A burst of 64 scattered writes of 8 KiB takes 0.86 ms, and the same bytes in one piece take 0.25. A host's write passes that queue four times: the journal and the gateway each write and flush.
An aged checkpoint makes 7,000 writes for 66 MB, and waits for the disk for three quarters of its time at 48,000 writes a second.

**Hosts do not wait for a checkpoint's end.** With the usual pace, the checkpoints that were sampled held the journal back only under overload. The p99 is the wait behind their bursts.

## The p99 of an aged store
p50 and p99 of `peak`, in ms. 48,000 is about 70% of the most that it carries. The target is 1.25 times the first row.

| | A, 48,000 | A, 62,000 | B, 48,000 | B, 62,000 |
|---|---|---|---|---|
| Fresh (on B with slow bursts) | 3.2, 4.5 | 3.4, 8.8 | 4.0, 6.1 | 4.6, 7.5 |
| **Aged, with the usual pace (kept)** | 3.7, **10.4** | 5.1, 13.4 | 4.4, **9.1** | 4.2, 12.9 |
| 16 writes in flight, and not 64 | 4.1, 6.8 | | | |
| A thread sends one burst while the next is made | 3.6, 8.6 | 4.3, 9.9 | | |
| That, with bursts of at most 256 KiB, or 512 at 62,000 | 3.8, 6.2 | 5.3, 11.9 | | |
| Slow bursts: a late checkpoint gives up its pauses first (`try-slow-bursts`) | | | 4.7, 9.6 | 5.8, 19.3 |
| Those, with the thread | | | 4.8, 10.3 | |
| Those, three times slower still, and aiming to end sooner | | | 4.2, 6.7 | 18, **153** |

**Short bursts gain at one rate and lose at a higher one.** The last row meets the target at 48,000, and at 62,000 falls behind until the journal is held. Single seconds of one run differ by a factor of two, so the smaller gains are not shown.
A depth of 16 is the one to try again. It was not kept, because its cost at the limit and on a deep device was not measured.

What remains, as p50 and p99 on B at 48,000:

| Stage | Fresh | Aged |
|---|---|---|
| `journal` | 1.01, 2.43 | 1.32, 4.06 |
| `peer` | 1.66, 2.92 | 1.72, 3.57 |
| `save` | 1.02, 2.26 | 0.96, 3.47 |

The earlier 67 ms was at 91% of what that store carried, and with another seed than the fresh one. `scripts/bench-aged` now also runs at 70% of the aged store's most, and gives both the same seed.

## The most that it carries
Under overload a checkpoint wrote half as much again as its data. The durable state holds every uncommitted write, it is saved twice, and a node let 150 ms of them queue. So a backlog lowered the capacity that had to clear it.
**A window above 2.5 MiB now aims at a round trip and 25 ms.** A fixed cap was not tried, since shards that wait for a dead node would soon fill it.

| On B, offered 140,000 for 2 s | Before | Short queue, with slow bursts |
|---|---|---|
| Aged: writes carried a second | 59,500 | 66,200 |
| Its checkpoints' MB besides data, and the journal's waits in each | 34, 160 | 18, 18 |
| Fresh: writes carried a second | 73,100 | 94,000 |
| The same counts | 49, 61 | 17, 2 |

The short queue was not measured without the slow bursts, though under overload neither pace pauses. **The fresh store gains more, so the ratio fell from 81% to 70%,** and misses 80%. On A it was 70% before.
Uniform writes with 2,048 in flight at each site gained nothing: 54,000 to 62,000 a second, against 58,500.

Under uniform writes both nodes together stored 123,000 blocks a second on A and 108,000 on B, where fio wrote 105,000 and 97,000 in 3 s. That meets the target, which an earlier run of 8 GiB with 20 s of fio missed, at 91%.

**Placing blocks by heat** was tried in a model of the allocator under `peak` (`exp/heat.c`). The figures are requests for each block.

| As it is | Recently written blocks get the longest gaps | They get 512 MiB of their own | Twice the journal | An eighth spare, and not a quarter | Half spare |
|---|---|---|---|---|---|
| 0.55 | 0.50 | 0.49 | 0.52 | 0.74 | 0.35 |

A checkpoint has already absorbed the hottest blocks, so heat gains a tenth, and was not built. Only spare space helps much, and a large store keeps just an eighth.

Writes of 1 MiB carried 440 and 385 MB/s, and still miss. Their remedies were [writing them once](large-writes-once.md) and [the window](two-queues.md). Each byte still reaches this disk four times.

## The large store
`peak` at 30,000, on four lanes.

| p99, ms | Empty | 500 GB made up |
|---|---|---|
| Earlier, straight after the aged run and the set-up | 8.5 | 463 |
| A, straight after the set-up | 11.3, with 0.7 cores taken | 32, and 6 or 7 in four seconds of the five |
| B, 35 s after it, with slow bursts | 6.0 | 12.4, with 0.9 cores taken |

**The 463 ms did not come again, and its likely cause is the virtual disk.** The set-up scatters gigabytes over sparse files. For 7 s after it, with no load at all, a lone synced write took up to 22 ms, and then about 1.
On A the gateway's own save rose with the journal, to 12 ms, and the journal was not held back. That is no proof. On B one second of the warm-up had a p99 of 608 ms, which is unexplained.

The 2.1 times that remain fit age, not size: a checkpoint makes 3,900 writes where the empty store's makes 610, and `journal` and `save` both go from 2.4 ms to 5.9. So its remedies are those above.
On a busy machine, a lane of 12.5 TB spent about 50 ms of each checkpoint outside the disk and its pauses, against 30 for an empty one on B. **50 TB ran out of time, so it still has no valid p99.**

## Resync beside `peak`
On A, at 37,500 writes a second on 2.5 Gb/s. Each row is the median of three seconds.

| | Resync, MB/s | p50, p99 | Over the mean of the paused rows |
|---|---|---|---|
| Paused, before and after | | 3.8, 5.8 and 4.8, 6.8 | |
| **As it is (kept)** | 181 | 6.5, 10.5 | 1.7 |
| At most 256 KiB a lane at the two disks | 82 | 5.7, 8.6 | 1.4 |
| At most 128 KiB. The disk then began to stall, so this is one second. | 43 | 4.9, 7.4 | 1.2 |
| Reads in batches of 128 KiB | 90 | 6.2, 15.1 | 2.4 |
| Those, with a rest as long as each batch | 48 | 5.4, 8.7 | 1.4 |

The last two rows may still have met that stall. The latency follows the resync's rate, whichever rule sets it. **1.25 times costs three quarters of the speed,** and so leaves groups without a second site four times as long.
Neither rule was kept. An operator who wants that trade can set a cap. The stages were not measured apart, nor was a disk for each site, which would have only a part of this load.

## ext4 and XFS
On B, each on a loop device with direct I/O, with 1 GiB and a quarter spare. They are alike, within what single runs can show.

| | ext4 | XFS |
|---|---|---|
| Uniform writes a second, in the first 6 s and the next | 73,000, 56,000 | 74,900, 64,900 |
| `peak` at 30,000 after that: p50 and p99, ms | 4.3, 7.3 | 4.5, 6.9 |
