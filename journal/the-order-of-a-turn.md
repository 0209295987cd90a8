# The order of a turn

**The problem.** On a calm machine `peak` at 200,000 had a p50 and p99 of 2.4 and 4.4 ms, where the floor has about 1.6 and 2.0.

## Where the time goes
These are release builds on 32 idle cores without AVX-512, with 3,000 volumes, 1 s of warm-up and 3 or 4 s measured. The branch `try-path-knobs` timed each turn and each packet of the link,
and took its constants from a file. Only runs from which the hypervisor took nothing are given.

| Stage | Mean, ms | p99 |
|---|---|---|
| Outside the stages, mostly the wait for a gateway's round | 0.22 | |
| Between the gateway and its node | 0.29 | 1.01 |
| The journal | 0.07 | 0.26 |
| The peer, of which 1.5 are the link | 1.88 | 2.85 |
| The gateway's save | 0.02 | 0.07 |

The lab is not the limit. The generator was 0.07 ms late at p99, and the link 0.02 at the median and 0.1 at p99. Lanes waited for a core for at most 0.1% of their time.

A node's turn takes about 100 µs: 17 to receive and decode, 28 in the state machine, 13 for the journal, 4 to encode, 18 to seal and send, 9 for the store, and 2 in the runtime.
For 1 to 3% of the time the busiest lane's turns take over 500 µs. A write passes through three turns. At each it waited for the rest of the one before, and then for nine tenths of its own,
since all messages left at the end. That makes four turns, which is most of the excess at both the median and the p99.

## What was tried
| Change | p50 / p99, ms | |
|---|---|---|
| None | 2.40 / 4.31; 2.51 / 4.41 | |
| [Polling through stalls](polling-through-stalls.md), which the last four rows have too | 2.38 / 4.55 | Kept |
| Rounds of at most 50 µs | 2.44 / 4.13 | Kept, see below |
| Rounds of 60 µs, twice the link's pumps, and polling that never yields | 2.34 / 4.33 | The link took 5.6 cores, and was no more punctual. |
| Those rounds and pumps, with all background threads kept to five cores | 2.39 / 7.97 | The other 27 were then too few. |
| That, and turns that read a third as much | 2.36 / 4.85 | |
| Five lanes | 2.24 / 21.3 | One lane had twice its share, and checkpoints took lanes' cores. |

None of these gains can be told from the noise, since the same lane's turns take half as long again in one run as in another.
Shorter rounds did take 0.06 to 0.1 ms off the time outside the stages in every run. So a round now lasts 0.5 µs for each running request, from 50 to 250 µs. A gateway that does not poll wakes more often for that.

## Another order, which was not kept
It is on the branch `try-turn-order`. A node reads what other nodes have sent, runs the state machine, and sends its replies to the gateways. Then it reads the gateways, runs the state machine again, writes the journal once for both, and sends to the nodes.
That makes no more system calls. By the times above it should shorten four turns to about 3.2, which is 0.09 ms at the median and 0.4 at the p99.

If no node has been heard in a turn, there is no answer for the entries to share a call with. They are then sent before the journal is written. Doing that in every turn that began idle gained nothing measurable for a lone write, in two pairs of runs.

**It gained nothing.** One build ran each variant in turn, for 3 s. These are p50 / p99 in ms, with the cores that the hypervisor took. Why the calculation failed was not found.

| | First | Second | Third | Fourth |
|---|---|---|---|---|
| The old order, long rounds | 2.61 / 5.5; 0.3 | 2.92 / 10; 0.3 | 2.57 / 5.4; 0.7 | 2.54 / 4.4; 0.4 |
| The new order, long rounds | 2.83 / 38; 1.1 | 2.66 / 5.9; 0.1 | 2.61 / 4.9; 0.4 | 2.67 / 6.2; 1.0 |
| The new order, short rounds | 2.86 / 6.6; 1.4 | 2.61 / 6.3; 0.2 | 2.66 / 5.6; 1.3 | 2.51 / 5.5; 0.1 |
| That, with 150 `pause` instructions between polls, and a gateway that polls at any depth | 2.90 / 7.2; 1.7 | 2.63 / 6.1; 1.2 | 2.68 / 6.6; 0.9 | 2.65 / 5.0; 0.4 |

Short rounds again took about 0.06 ms off the time outside the stages. Offered 400,000, the first and third variants both carried 265,000.

## Not built
- **A whole turn for each peer.** It would shorten the wait to 2.9 turns, but adds a journal write and a send to each, which makes them a third longer.
- **A Unix socket between a gateway and a node on one machine.** Reading a host's 4 KiB from one costs the gateway about 3 µs, much of it to free pages. That is no less than a block costs in a batch over TCP.
- **Shared memory there.** It could save about 12 µs of each turn, but only where the two share a machine.
- **Sealing in the outbox.** The copy that it saves is within the cache, and under 1% of a lane.

## The other loads
| | p50 / p99, ms | |
|---|---|---|
| TCP hosts at 150,000 | 2.12 / 3.12 | Before these changes. Earlier calm floors had a p99 of 2.0 to 2.5. |
| `database` at a quarter scale, other than journals | 2.09 / 3.56; 2.03 / 3.51 | The second polls through stalls. The generator was 0.05 ms late at p99. |
| Its journals, after 6 s of warm-up, with the other order | 2.01 / 3.18 | A disturbed floor had 1.69 / 4.88. Other writes had 2.05 / 3.25. |

No floor ran beside the first two. The earlier figures of both came from a hypervisor that took cores, and not from the generator.
A p99 of 3.5 ms is two round trips, and one write in flight has the same. The likely cause is each connection's first write, which takes its volume over. After a warm-up of 1 s those are near 1% of `database`.
