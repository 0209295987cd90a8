# Cuts in a node's lane

**The problem.** The nodes' lanes limit `peak`. The aim was to take a third off their time. **About 5% came off.**

**The method.** Two release builds ran side by side on a busy machine, each with one lane a site, 750 volumes, 30,000 writes a second and no polling. `perf`'s samples were sorted by function,
and scaled by those of parts that had not changed. The first three rows are from one pair of runs, and the next two from three pairs. No gain here was confirmed in the most writes carried.

| Change | Share of a lane saved | |
|---|---|---|
| The log, the journal and the messages share one `Arc<Write>` | 1.9% | Less `memmove`, and one more allocation. |
| A view's recent writes are chained through their queue | 1.6% | Forgetting one no longer visits a map. |
| The ids of applied requests are a queue, inside the log | 0.6% | |
| Writes are forgotten and freed in steps, and two maps keep no order | 0.9% together | Each is about a third of that, and near the noise. |
| Single bytes are pushed into the journal's batch without a call | 0 | Not kept. |
| [AWS-LC's cipher](records-in-place.md) | 2.8% with AVX-512 | Not kept. |
| Fat LTO with one codegen unit | 0.5, 2.2, 5.5 and 6.8% in four pairs | Not kept. The build took 10.5 minutes where it took 3.7, and the two builds were a few commits apart. |

## What is left
| Part | Share, in a calm run |
|---|---|
| Sending, receiving and sleeping | 30% |
| The state machine | 26% |
| The journal, over half of it in the kernel | 12% |
| Applying writes to the store, and reads | 11% |
| Decoding and encoding | 8% |
| TLS, with AWS-LC | 6% |

No line of ours has over 1.2%, and nearly all the hottest are loads. A miss of the cache takes 180 ns here. The likely cause is that payloads sweep the caches every few milliseconds, so that all
but the busiest shards are always cold. Fewer instructions would then gain little. Prefetching a turn's replicas, and an unsorted generation, were estimated at 2 to 3% each and not built.

## On an idle machine
32 cores without AVX-512, 3,000 volumes, 2 s of warm-up and 3 s measured, with the turns timed. **That build still had AWS-LC,** and up to 1.5 cores were stolen, so it does not compare with
[earlier figures](the-main-job-on-lanes.md). Times are p50/p99 in ms.

| Lanes | 100,000 | 200,000 | Carried of 350,000 |
|---|---|---|---|
| **4** | 2.02/2.83 | 3.12/20.2, 3.41/284, 2.90/10.1 | 229,000 at 75 µs |
| 5 | | 2.68/8.7 | |
| 6 | 2.26/5.59 | 3.31/14.5, 3.46/19.5 | 251,000 at 81 µs |

At 200,000 **one lane of the four is nearly full:** it spends 54 to 69% of its time in turns of over 0.4 ms, and the others 19 to 27%. In the runs with a p99 of over 200 ms, the requests waited at the gateway's admission.

## Tails that come late
The p99 of 57 ms that a third rate once had is still not explained. Two runs of 10 s at 200,000 had no turn of over 6 ms, and no checkpoint held the journal back. A lane that is nearly full is the likeliest cause.

**BBR was a suspect,** since it shrinks its window every 10 s. Two processes sent each other about 8 KiB every 0.1 ms over loopback, for 22 s on a busy machine. With BBR, data lay unsent in 12 of those seconds, for up to 15 ms.
With Reno it never did, so connections within one machine now use Reno. A send costs 5 to 6 µs with either. But `peak` did not show a gain: one run each had a p99 of 20 ms with BBR, and 272 with Reno.
The stages that cross sockets were the same in both. A real path was not measured.

**Another wrong guess** was that `rep movsb` is slow for unaligned blocks. A block takes 50 ns in the cache either way, and prefetching a slab gained nothing.
