# What a write costs, and what could be cut

**The problem.** `peak` at 200,000 has a p99 of twice the floor's, and the target is 1.5 times. The prototype spent 45 µs on a write, and we spend 65. **The target is still missed.**

## The method
The same lane's turns take half as long again in one run as in another, which hid every gain of under 10%. So each change here was turned on and off at random **within one run,** every 34 ms,
and turns were compared with those of the same lane that had as many writes. Changes that cannot touch a gateway moved its figure by up to 3%, so that is the noise there.

These are release builds on 32 idle cores without AVX-512, with 3,000 volumes in memory and the seed 301. The branch `try-path-cuts` has the switches, and `scripts/try-path`.
Each table is from one run. With its turns timed, the mirror had a p50 and p99 of 2.38 and 4.48 ms.

## What remains, by stage
| Stage | p50, ms | p99 |
|---|---|---|
| Outside the stages, mostly the wait for a gateway's round | 0.14 (mean) | |
| Between the gateway and its node | 0.27 | 1.19 |
| The journal | 0.06 | 0.35 |
| The peer, of which 1.5 are the link | 1.90 | 3.11 |
| The gateway's save | 0.03 | 0.08 |

| A node's turns | Share of the time | Writes | Receive, µs a write | State machine | Journal | Encode | Seal, send | Store |
|---|---|---|---|---|---|---|---|---|
| Under 80 µs | 20% | 1.6 | 3.9 | 6.4 | 3.2 | 0.9 | 6.4 | 0.8 |
| Up to 200 | 49% | 7 | 3.5 | 6.1 | 2.6 | 0.9 | 4.3 | 0.6 |
| Up to 400 | 20% | 15 | 3.4 | 6.2 | 2.2 | 0.9 | 3.4 | 0.4 |
| Longer | 2% | 33 | 3.3 | 6.0 | 1.9 | 0.9 | 2.8 | 0.2 |

**The long turns are those of the busiest lane.** It had 59,000 writes a second, and spent 11% of its time in them at one node and 1.8% at the other. The lanes with 46,000 to 49,000 spent 0.3 to 1.2%.
Stalls are not the cause: stages that took 0.2 ms more than usual, and long gaps between turns, came to 0.2% of the time.

## The count
This is by the code, for a write at one node.

| | Count | Could it be fewer? |
|---|---|---|
| System calls in a turn | One to epoll, two reads, two sends, the journal and its end | Only the end. It is what shows that a journal has lost records. |
| Messages | A request, an entry or its number, and a reply | No |
| Acknowledgements and commits | One for each shard in a turn | One for each lane would save decoding them, but no send and no visit to a shard. All decoding is 3% of a lane's work. Not built. |
| Copies of the data | Three by the kernel. Ours are to the slab, the batch, the frame and the record. | The last, which is 1% |
| Passes that check it | The cipher and the frame's checksum at each hop, the gateway's checksum once, and the batch's | The checksums are 2% together. |

Of our 65 µs, about 10 are checkpoints, and 9 are the nodes' state machines. The prototype had neither, and that is nearly all of the difference.

## The cuts
| Change | A node's turn | The turn that a write meets, p50 / p95 in µs, without and with | |
|---|---|---|---|
| **The napping [assistant](full-lanes.md)** | 6% shorter | 157 / 497; 127 / 330 | Kept |
| The assistant helps from 4 operations a turn, not 16 | 0.6% shorter | 140 / 428; 138 / 414 | Not kept |
| **A thread's cache of small blocks,** before the allocator | 0.7% longer | 139 / 418; 139 / 426 | **Deleted,** with its unsafe code. A gateway's turn was 3% shorter with it, which is the noise. |
| The journal is mapped, and written with streaming stores | 6.5% shorter | 151 / 450; 127 / 386 | Not kept. It would help only folders in memory, and a file that is cut short would kill the process. |
| The journal's end is not written | 0.8% shorter | 141 / 428; 137 / 415 | Only a bound, since it is unsafe |
| A replica that is in sync does not look at its resyncs, reports and recorders | 3% shorter | 146 / 439; 133 / 400 | Only a bound. Each of those would need to say when it has work. |
| The next slab is prefetched, as before | 1.7% shorter | 143 / 433; 136 / 408 | Kept |

A cut of 6% takes 15 to 35% off the longer turns, since the lanes are nearly full. So the target probably needs about a fifth less work on the busiest lane. That is an estimate, and no safe cuts of that size were found.
Even lanes would give most of it, but balancing does not act within a run of seconds.

One run with the mapped journal and two other cuts all on, and one with six lanes at each node and three at each gateway, were void: the hypervisor took 5 and 10 cores. In the second, the busiest of six lanes still had 27% of the writes.
