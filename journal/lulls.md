# Lulls: seeing the path without resync

**Problem.** The [throttle](pacing-resync.md) took whatever lay above the best round trip ever seen for its own queue. Between
[separate machines](separate-machines.md) that time seldom comes again, and resync got 5 MB/s. `--jitter 1ms` now shows the same
in the lab: each direction gets a further delay, which changes about every 4 ms. Beside live writes at 50%, resync took a seventh of what was spare.

## Options
On the model of the link (`cargo test -p twinsite-protocol --lib throttle -- --nocapture`): 1 Gb/s, 1.5 ms and three nodes, unless
stated. A cell gives the share of the spare link, and the live p99 over that with resync paused. The first three rows are "Try a target
that follows the wandering, with no lulls" (5a81034, removed by f1bc83d), which aims at a multiple of how much one round differs from the next.

| | Jitter of 1 ms, live 50% | The same, 82% | No jitter, 82% | 500 nodes on 10 Gb/s, 82% | The path becomes 0.6 ms slower |
|---|---|---|---|---|---|
| Once the wandering | 10%; 0.92 | 9%; 0.99 | 96%; 1.20 | 100%; 1.70 | 1% |
| Twice | 86%; 1.04 | 95%; 1.16 | 99%; 1.32 | 100%; 1.91 | 1% |
| Three times | 96%; 1.12 | 100%; 1.30 | 102%; 1.57 | 100%; 2.31 | 1% |
| **Lulls (chosen)** | 92%; 1.11 | 95%; 1.23 | 90%; 1.17 | 96%; 1.28 | Over 80% within 3 s |
| Lulls, without answering surges | 90%; 1.10 | 94%; 1.25 | 87%; 1.33 | 97%; 1.64 | Over 80% within 3 s |

Twice the wandering does as well on this one kind of noise, and is far simpler. But it takes the live writes' own queue for noise, and
it cannot tell a path that is steadily slower than its best from a queue. (That commit lacks the old throttle's rule of taking a new
base after 3 s at the floor, which would help there only if it stayed at the floor throughout.) From inside, nothing can, except stopping.

**So all resyncs stop together**, for 30 ms in each 1.01 s, by a witness's clock. One that stopped alone would see the others' queue.
For the last 18 ms they time empty probes. The median of 5.5 s of those is the level to aim above, and their spread says by how much.
That is what the target itself compares with: the path with resync paused. It costs 3% of the link, and a group whose writes wait for
resync waits out the lulls too. A frozen shard does not.

**Surges.** On a slow link most of the p99 is bunches of live writes, which receipts show a round trip too late. The node that sends
a bunch now takes it off its window at once, and fills a gap likewise. In a sweep of an earlier build in the lab, five or six seconds each,
that took 1 Gb/s at 82% from 77%; 1.16 to 86%; 1.08, and 300 Mb/s at 50% from 89%; 1.28 to 88%; 1.16.

## In the lab
`scripts/bench-resync --bandwidth 1Gbit --backlog 5s copy-uniform share-50-uniform share-82-uniform`, at 1.5 ms, with the disks in memory and
two labs at a time on a virtual machine of 32 cores. Old and new ran alternately, three times each.

| | Before | With lulls |
|---|---|---|
| Idle link | 90, 80, 93% | 93, 90, 92% |
| Live 50%: share of what is spare | 70, 78, 84% | 92, 89, 84% |
| Live 50%: p99 | 1.05, 1.14, 1.01 | 0.94, 1.10, 1.06 |
| Live 82%: share | 55, 59, 54% | 85, 90, 88% |
| Live 82%: p99 | 1.15, 1.06, 1.05 | 1.23, 1.11, 1.24 |

With `--jitter 1ms --backlog 7s`, before the last tuning, which raised the target for noise by a sixth and that on an idle link by half or more.
The runs at 50% were cut off before their summary, so they show the link's use in each of nine turns, of which live writes are about 50 points.

| | Before | With lulls |
|---|---|---|
| Idle link | 78, 83, 77% | 76, 86, 75% |
| Live 50%: the link's use | 56 to 58% | 77 to 98%, median 94% |
| Live 82%: share | 28, 27, 28% | 93, 81, 85% |
| Live 82%: p99 | 1.00, 0.96, 1.04 | 1.22, 1.05, 0.81 |

The repeat with the final tuning fell on a badly overloaded host, where the live p99 was 10 to 53 ms with resync paused, and most cases
were cut off. At 50% the link's use was 52 to 56% before, and 58 to 97% with lulls. The two runs that ended took 47 and 57% of what was spare,
at 1.11 and 2.38 times the p99. Of the idle link it took 60 to 80%, and the old throttle 36% in the one run that ended.

**300 Mb/s at 1.5 ms and 82% still misses.** What is spare there is under three blocks in a round trip, for three nodes. In the sweep the
old throttle's settings gave 89%; 1.68, and six settings with lulls from 78%; 1.51 and 79%; 1.42 to 90%; 1.82. None met both halves.

## What failed, and wrong guesses
- **Lulls of 15 ms.** At 82% a queue drains at under a fifth of the link's speed, so the probes saw the rest of it, and the target fed
  on itself: 3.6 times the p99 with 500 nodes, in a model.
- **Believing an overload.** After 10 s of live writes at 125%, resync kept their queue up: in the model the p99 stayed at twice to four times
  for 9 s, even with a ceiling on the level. Now a chunk that is much quicker than the level throws the samples away.
- **Pacing** the chunks within a round trip was expected to matter most. It changed nothing that could be told from noise, in a model or the lab.
- **The mean** of a round instead of its shortest gave a lower p99 on a clean model, and starved under noise.
- **Equal targets.** On a model of 10 Gb/s one node of three got 2% of its share, as it had before. Small windows now aim a little higher.

## Still open
- Where each node has noise of its own, their levels differ, and one may get next to nothing for seconds while the others fill the link.
- Until the first lull, and while no witness is reachable, the level is not learnt. A longer route takes 6.5 s to get used to (model).
- Sites at very different distances from the witness have their lulls that far apart, which matters only if both are sending.
- None of this has been run between separate machines again.
