# Small writes pass bulk

## The problem
A journal's 4 KiB write must stay within twice its quiet p99 beside 1 MiB writes that overfill the link. Every
queue on its way was first come, first served, and the windows aimed at 150 ms. The link's own queue does no
favours, so the only cure is not to fill it.

## Options
Long writes travel in parts of 32 KiB, in queues of their own at the gateway and the lead, and volumes take
turns. What was open was how much of them a node lets out. The journal sends 2,000 writes a second, and its quiet
p99 is 3.3 to 3.8 ms. Its p99 in ms and the bulk in MiB/s, both ways together, three runs each on an idle machine:

| Bulk in flight is set by | 1 Gb/s | Bulk | 10 Gb/s | Bulk |
|---|---|---|---|---|
| The quickest part of each round, against a base measured by draining (`9ebce3e`) | 12.7, 14.2, 14.2 | 128, 126, 154 | 15.8, 10.1, 9.1 | 313, 269, 285 |
| The mean part, against the best time of any write (`e7608c8`) | 6.2, 8.8, 8.6 | 114, 122, 112 | 5.7, 5.6, 5.9 | 133, 138, 82 |

The first row also had the [page faults](fresh-memory.md). [performance-results](performance-results.md) has the
figures since. A fixed window was not built: 1 ms of queue is 125 KB on one link and 1.25 MB on another, and is
shared by a number of nodes that none of them knows.

The signal is the time to commit, not the link's round trip, because at 10 Gb/s the disk fills first.

## What failed
- **Draining to measure the base**, as BBR does. Each direction's acknowledgements wait in the other's queue, so
  each took the other for part of the base.
- **The quickest of a round.** A commit releases many parts at once. The first meets no queue and the last a long
  one, which is what a small write meets too. So the mean is used while small writes are about, and the quickest,
  which noise does not raise, only when there are none.
- **Always giving way.** Beside a flood of small writes, bulk starved until it timed out. Once it has been late
  for 100 ms it may have as much in flight as they have.

## Costs
Bulk beside small writes gets well under what the link could carry, and less on a noisy machine, whose jitter
looks like a queue. With bulk from both sites at once, one direction can take most of it. A node that has never
seen a write cross an idle link takes the queue that it finds for the base. Small writes on another node are
protected only by the looser aim of 2.5 ms.
