# The tail on one shared disk

**The targets** for `peak` with both sites on one aged disk are a p99 within twice the floor's at 75,000 writes a second, and then at 100,000. **Neither is shown.**
At 75,000 the p99 was 9.0 to 9.6 ms. That is within twice the floor's one run here, but that floor was slow: [it has had 3.9](how-many-lanes.md). No run lasted five minutes.

## The method
A release build on a quiet machine of 32 cores, with two lanes a node, on 3,000 volumes with a span of 2 MiB. A minute of load had grown a node's files to 9.4 GB.
Switches that change while the lab runs chose each remedy ("Try remedies for the tail on a shared disk"). Each cell is one run of 5 s, as p50 and p99 in ms.
**Runs of one setting differ by as much as the settings do,** so only large gains could have shown.

## The remedies
| | 50,000 | 75,000 | 100,000 |
|---|---|---|---|
| The floor | 2.22, 4.9 | 2.27, 6.7 | 2.57, 5.4 |
| **As it is (kept)** | 3.59, 6.1 | 5.82, 9.6 and 5.06, 9.0 | 8.57, 42 |
| A checkpoint has 16 writes in flight, and not 64 | 3.85, 6.5 | 4.73, 8.8 | |
| It has 4 | | 4.81, 7.7 | |
| A node's lanes take turns with their bursts | 4.11, 7.2 | 5.04, 8.8 | |
| The pace follows the journal's last second, and not its last tenth | 4.21, 7.3 | 4.45, 8.4 | |
| Bursts of at most 256 KiB | 4.12, 6.4 | 4.54, 9.6 | |
| 16 in flight, turns and the slower pace together | 3.99, 6.9 | 5.33, 10.7 | |

One more run at 75,000, just after the ageing, carried only 44,000. The virtual disk then answered nothing for over 0.6 ms at a time during nearly half of a trace.

## What remains, by stage
| As it is | `journal` | `peer` | `save` |
|---|---|---|---|
| 75,000 | 1.51, 4.3 | 1.77, 3.6 | 1.25, 4.2 |
| 100,000 | 3.23, 23 | 1.98, 9.0 | 2.32, 11.7 |

The gateway's append is one sector, and takes nearly as long as a journal's batch. So both are waiting in the disk's one queue, which checkpoints fill.
Each waits for the sync before it, and then for its data, at times its inode, and a flush. The floor waits for one such sync, beside half as many bytes.

## Sharing a sync among lanes
No call syncs several files, so lanes could share one only by sharing a file. That would be a new format, and a lane's folder would no longer stand alone.
The kernel already joins their flushes: a trace at 30,000 had 5,500 flushes a second for about 7,800 synced writes, and a flush took 70 µs. It was not built.
One lane a node was meant to show the bound, but that lane carried only 57,000.

## What writing a payload once would gain
The stores' data files were linked to a folder in memory, so that only the journals' copy of each block reached the disk. That is an upper bound, since such a store would also need a cleaner.

| | 75,000 | 100,000 |
|---|---|---|
| Twice, on the aged store | 5.06, 9.0 | 8.57, 42 |
| Once | 5.05, 9.7 | 4.91, 13.4 |

It would carry 100,000 as well as 75,000 are carried now. The hypervisor disturbed these runs, so their tails may be too long. Two syncs in series would still keep the median near twice the floor's.

## The gateway's switch
On a fresh store at 75,000, in that same disturbed run, `save_in_background` gave 5.24 and 12.2, against 7.60 and 16.6, and 8.55 and 20.3.

## Two more remedies
The same load on another quiet machine, with a store aged to 9.2 GB ("Try remedies for checkpoints' cost and for the tail on a shared disk"). Each cell is one run of 5 s.

**Rounds** make a node's lanes begin their journals' writes together, so that the kernel joins their flushes. That is as near as lanes can come to sharing a sync without sharing a file.

| At 75,000; the floor had 2.48 and 6.5 | p50, p99 | Flushes in 7 s |
|---|---|---|
| **As it is (kept)** | 5.78, 10.0 and 5.58, 9.8 | 52,000 |
| Rounds | 6.10, 11.9 and 5.44, 29.6 | 50,000 and 55,000 |
| A checkpoint has 4 writes in flight | 5.37, 9.4 and 5.84, 9.7 | 52,000 and 51,000 |
| Four lanes on a fresh store | 6.79, 11.2 and 5.89, 10.3 | 45,000 and 51,000 |
| The same with rounds | 6.24, 12.5 and 6.32, 12.4 | 49,000 and 51,000 |

Rounds saved no flush, since those already follow one another without a gap, and they added a wait. Four lanes are now about as good as two.

**Allocating the data file 16 MiB ahead** should spare a growing store some writes of metadata. On a fresh store it had 64 and 2,060, and then 8.03 and 26.0, between runs without it of 9.04 and 18.3, and 12.2 and 26.9.
The hypervisor disturbed all four, and the floor had 3.41 and 9.2. It showed no gain, and did not ship.

So at 75,000 the p99 was 1.5 times that machine's floor on the aged store, and 2.0 times in the disturbed run. **At 100,000 it was 49 ms,** with 28 in `journal`, 13 in `peer` and 17 in `save`. A fresh store had 17.
The disk then takes 1.55 GB/s, which is nearly twice what the hosts write to both sites, since few blocks are rewritten within one checkpoint. Its requests each took under 2 ms at p99, so the tail is not that of a few slow ones.
It fits a disk that is nearly full of work, where each batch grows while the last is written. No order of the same bytes has helped, and only writing a payload once has.

A lone write had a median of 2.37 ms over the floor's 1.80, which is 1.32 times: 0.30 in `journal` and 0.21 in `save`.
