# Mirroring live writes late

**Problem.** While a group is caught up, its new writes can cross at once (**early**), or only mark their blocks, which cross when
the group's turn comes (**late**).

**Measured** with "Try mirroring live writes from the start of a resync" (c026cfa, removed by 0a165b0), applied on top of the present
throttle. It is a stand-in: new blocks go ahead of all others and further writes wait for them, but commits do not wait for the joiner.
`scripts/bench-resync --rounds 3 busy` has six groups on 300 Mb/s, 3 s of the link to copy, and disks in memory. The two ran side by
side at a load average of 60 to 110 on 32 cores, so only large differences count. Ranges are of three runs.

| Live writes | | First group protected | All protected | Live p99 | Writes served |
|---|---|---|---|---|---|
| 50%, uniform | Early | 4.4 to 5.4 s | 9.5 to 16 s | 0.6 to 2 s | 99 to 100% |
| | **Late** | 1.5 to 2.1 s | 11 to 12 s | 15 to 37 ms | 100% |
| 50%, skewed | Early | 3.2 to 5.0 s | 8.5 to 13 s | 0.2 to 2 s | 99 to 100% |
| | **Late** | 1.3 to 1.7 s | 8.1 to 12 s | 14 to 48 ms | 100% |
| 82%, uniform | Early | 4.5 to 12 s | 37 to 53 s | 16 to 19 s | 85 to 89% |
| | **Late** | 2.7 to 4.1 s | 57 to 96 s | 26 to 78 ms | 100% |
| 82%, skewed | Early | 2.9 to 10 s | 50 to 153 s | 4 to 22 s | 95 to 100% |
| | **Late** | 1.0 to 1.3 s | 22 to 28 s | 18 to 639 ms | 99 to 100% |

**Late is chosen.** The first groups are protected two to three times sooner, since they have the whole link, and a hot block crosses
once. Early mirroring protects nothing meanwhile, because staged blocks count only at admission. Its latencies here are partly the
stand-in's, whose writes wait for the throttle: once they stalled for 19 s.

**A wrong guess** was that late always finishes sooner. With uniform writes every write crosses once either way, so it cannot. At 82% early
even won, by holding the writers back.
