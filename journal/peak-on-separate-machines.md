# The peak on separate machines

*This describes `64be1f4`, [an attempt that did not ship](refused-write-path-work.md).*

## The question
The target is `peak` at full scale, 400,000 writes a second, on 12 nodes of 8 cores a site, with a p99 within 1.5 times the floor's. Version 0.2 collapsed there. We wanted to know whether
[several threads](using-all-cores.md), [the new flow control](one-flow-control.md) and [load balancing](load-balancing.md) had cured that. **They have not, on the machines that we had.**

## The machines
There were 24 nodes and 12 load machines, each with a gateway, all virtual and with 8 cores. The sites were 2 ms apart, with no limit set on the link. The network ran through tunnels in user space, which took
more than a core on each machine, and the hosts withheld up to 30% of some machines' CPU time. At 400,000 writes a second even the floor did not keep up on some of them.

Each row is one run of 12 to 15 s on empty stores, so the balancer had little time. Histograms were merged over all machines. No run read wrong data.

| Build | Offered | Carried | p50, ms | p99, ms | The floor's p50 and p99 |
|---|---|---|---|---|---|
| 0.2 | 200,000 | 188,000 | 11 | 9,966 | |
| `7936e9dd` | 200,000 | 189,000 | 14 | 9,613 | 3.0 and 105 |
| The same, with CUBIC in place of BBR | 200,000 | 188,000 | 12 | 9,689 | |
| 0.2 | 400,000 | 321,000 | 29 | 10,637 | |
| `7936e9dd` | 400,000 | 314,000 | 20 | 10,846 | 5.9 and 7,730 |
| The same, with a shard's window four times as large, and no limit on small writes | 400,000 | 306,000 | 21 | 10,687 | |
| That, and each writer thread sending at most every 0.7 ms | 400,000 | 315,000 | 16 | 10,830 | |
| `7936e9dd` with `--shards 4`, on 11 of the 12 load machines | 354,000 | 307,000 | 23 | 10,133 | |

`7936e9dd` also had [a lock that slowed busy groups](one-flow-control.md#a-lock-that-became-a-convoy), so we ran `9b00a147`, which has not, on another set of machines. It collapsed as well, and only the busiest groups suffered for seconds.

| Offered | Carried | p50, ms | p99, ms | p99 of all but the busiest 1% of groups | The floor's p50 and p99 |
|---|---|---|---|---|---|
| 200,000 | 176,000 | 10.5 | 10,175 | 174 | 2.5 and 17.6 |
| 400,000 | 330,000 | 19 | 10,586 | 234 | 4.9 and 129 |

We did not look at the sockets in those two runs. The evidence below is from the earlier machines.

## What limits it
**One group's writes cross the link on one TCP connection, and here one connection carried only 100 to 200 MB/s.** No thread of a node used more than 60% of a core. In the runs at 200,000, the
connection between the busiest group's two nodes had a full send buffer of 4 MB, with 3 MB of it unsent, and delivered 125 to 140 MB/s. A plain stream between three pairs of nodes gave:

| Pair | One stream, BBR | One stream, CUBIC | Four streams |
|---|---|---|---|
| First | 212 MB/s | 199 | 204 |
| Second | 100 | 106 | 194 |
| Third | 97 | 86 | 199 |

The busiest group needs over 100 MB/s at half the peak, and over 200 MB/s at the peak. Moving other shards off its nodes cannot help, and neither can more threads.
With four shards a group the load was even, and it was still not carried. We believe that the tunnels were then full, but did not show it.

The next limit is the store's one thread for data. It used up to 56% of a core, and these machines fill fresh page cache at only 350 MB/s, against 2,500 MB/s for direct writes.

## What to try next
1. **[Split a live shard](load-balancing.md#splitting-a-live-shard),** so that a small hot group uses several pairs of nodes. That removes the limit of one connection and of one node together.
2. **Stripe a connection over several TCP streams.** It is a smaller change, and by the table above would at most double one pair's rate here.
3. **Write the store's data without the page cache.**

## Wrong guesses
- We blamed the window of 4 MiB for each shard, since the busiest group needs about that much at a latency of 20 ms. Four times as much changed nothing.
- We blamed the number of small packets. Sending less often lowered the median, and left the collapse as it was.
- We blamed BBR, whose window follows the least round trip. CUBIC stopped at the same rate.
