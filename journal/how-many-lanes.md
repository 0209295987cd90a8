# How many lanes

**The question.** A node takes up to four lanes. That had been reasoned from a prototype, and not measured.

**The method** is that of [who-goes-first](who-goes-first.md): `peak` on 3,000 volumes, both sites and the load on one idle machine of 32 cores, one run each. Times are p50 / p99 in ms.
A gateway uses one lane for each of its node's.

| In memory | 2 lanes | 4 lanes | 6 lanes | The floor |
|---|---|---|---|---|
| 100,000, with the earlier link | 3.46 / 8.2 | 2.37 / 4.9 | | 1.71 / 2.2 |
| 100,000 | | **2.06 / 2.8** | 2.09 / 4.4 | 1.57 / 2.2 |
| 200,000 | | **2.81 / 7.4** | 4.74 / 17 | 1.60 / 2.5 |

Four lanes are 94% busy at 200,000. Six make 24 threads that poll, which with the lab's own leave no core free, and the lanes then wait for cores. That says nothing against six on a machine of the node's own.

| On one virtual disk | 2 lanes | 4 lanes | The floor |
|---|---|---|---|
| 50,000, with the earlier link | **5.5 / 11.1** | 8.1 / 22 | |
| 75,000 | **5.5 / 9.9** | 10.7 / 27 | 2.46 / 3.9 |
| Its stage `journal` | 1.6 / 4.1 | 3.7 / 9.7 | |
| Its stage `save`, at the gateway | 1.4 / 4.9 | 3.8 / 19 | |

Each lane of each node and gateway keeps one sync in flight, and this disk serves them nearly in turn. So a sync takes twice as long among sixteen as among eight.

**The choice.** A node's default stays at four, since it is meant to have a disk to itself. A lab on a disk puts four processes on one, so it gives its nodes two lanes.
Having a node time its disk was rejected: it never loses a lane, and one measurement at its first start would decide for good.

## Remedies for full lanes
These came last, without the timing of turns, and with the gap before [sealed records](records-in-place.md). Each is one run of 5 s after a warm-up of 2, first at 200,000 and then at 300,000 on the same lab.

| | 200,000: p50 / p99 / p99.9 | Carried of 300,000 | CPU a write there, µs |
|---|---|---|---|
| **Four lanes, as shipped** | 2.31 / 4.8 / 7.0 | 266,000 | 66 |
| Five lanes | 2.49 / 6.2 / 9.8 | 268,000 | 77 |
| In memory too, batches over 40 KiB go to the journal's thread | 2.81 / 6.5 / 9.8 | 243,000 | 77 |
| Polling that never yields, and `SCHED_IDLE` for checkpoints | 2.62 / 8.1 / 17 | 246,000 | 71 |

None helped. Another lab took three rates in turn with the floor. Its p99 was 2.66 ms at 100,000 (1.30 times the floor's), 3.37 at 150,000 (1.68 times), and **57 at 200,000**, where the floor had 2.2.
That run had the oldest store, but why it was so much worse than 4.8 was not found.
