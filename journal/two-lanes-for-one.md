# Two lanes of a gateway for each of a node's, and a gateway's own cost

**Most of this did not ship.**

## The problem
A survivor carried 174,000 of 250,000 writes a second, with its gateway's four lanes full and half of the machine idle. A gateway has eight lanes, but uses one for each lane of its nodes.
Under `peak` a write cost the gateways 32 µs, and the aim was half of that.

## What was built
| Change | Commit | Kept |
|---|---|---|
| **Second lanes.** A node's lane with 16 shards in use gets a second lane of the gateway, if one is free. Threads beyond four are used only once 32 requests wait for one. | "Give a node's lane two of a gateway's, whose spare threads only a survivor uses" | No |
| **Prefetching.** A request's connection, flow and shard are fetched during its `recv`, and again as its reply arrives. Replies are encoded in a second pass. | "Fetch a request's state at the gateway while its system calls run" | No |
| **Slots.** A shard is looked up once for each message, and three hash sets have become flags in it. Idle shards pass their tables of requests on, and a poll of the hosts ends after 512 KiB. | "Find a shard once for each message, and keep a backlog's tables and payloads in the cache" | Yes |

## Results
These are **single runs** of release builds on a quiet machine of 32 AMD EPYC cores, in memory, with 12,000 volumes of which 1 MiB is used. Runs at 400,000 last 15 s and the others 6 s, after a warm-up of 3.
All but *before* (`342a106d`) also have [haste](haste.md), slots and the generator's [naps](a-cheaper-load.md), and the nodes are those from before their own work on a turn. Times are p50/p99 in ms.
The branch `try-gateway-knobs2` has the switches.

| | `peak`, offered 400,000 | Gateways' cores | `peak` at 200,000 | Gateways' cores | `survivor`, offered 250,000 |
|---|---|---|---|---|---|
| Before | 232,000, and 13,312 errors | 7.3 | 2.74/7.48 | 8.0 | Not run |
| Prefetching | 232,000, and no error | 7.5 | 3.01/8.11 | 8.0 | 177,000 |
| No prefetching in the state machine | | | | | 186,000 |
| Second lanes and prefetching | 193,000, and 27,631 errors | 8.5 | 3.21/25.6 | 12.3 | 194,000 |
| That, and a witness with two lanes | | | | | 200,000 |

With second lanes, a survivor in 12,000 groups carried 185,000 with no error, where an earlier run without any of these changes had 120,000 and 18,101 errors. Which change did that is not known.

**Second lanes gain a survivor 10%, and cost the main job 17% and its p99.** With them the survivor's gateway had threads to spare (the busiest took 0.87 of a core), and the queue lay in front of the node's four lanes.
The wait for the recorder had a p99 of 14 to 16 ms in every run, so the witness is not the limit, and fewer lanes there change little.

**The wrong guess** was that a high threshold would keep the further threads for a survivor. At 200,000 the gateways took twelve cores and filled the machine. Two lanes on a thread send twice, which makes its rounds longer, and that is the signal to split.
Why saturation fell is not known. The gateways then took 44 µs a write in place of 32, but none of their threads was full.

**Prefetching showed no gain** in the one pair of runs that the gateway bounds.

## Why a gateway's cost did not halve
This is a profile of one full lane with a backlog, on a busy Intel machine, before the changes.

| | Share |
|---|---|
| The kernel: a `recv` and a `send` for each request, and the sends to the node | 37% |
| Copies of payloads and structures | 12% |
| The cipher and the checksums | 6% |
| Allocation | 4% |
| All other code. No function has over 1.6%, and all hash tables together have 3%. | 41% |

Of the 19,500 instructions in the example `steady`, about 4,200 lie outside the state machine, mostly in encoding, and 1,400 are the checksum. So even a state machine that cost nothing would leave over half.

## What to try next
- Measure the second lanes again now that a node's turn is cheaper. The gateways' busiest thread took 0.97 of a core at 232,000, so they are the next limit of `peak` too.
- Let the lanes of one thread share their connection to a node, so that a second lane costs nothing until it has a thread of its own.
- Give a full lane's socket calls to a thread that assists it, as a node does with its store. That needs no second connection.
