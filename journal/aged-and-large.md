# An aged store and a large one, in a whole lab

`scripts/bench-aged` and `scripts/bench-large-store` measure them.
Each figure is one run of a release build on a quiet machine, with both sites on its one virtual disk.

## 50 TB
Only the maps exist, on four lanes. The load's own volumes are new, so it does not pay for a large index. It writes to scattered gaps of sparse files, which a real store would have allocated already.

| | Empty | 50 TB | With a dirty map too |
|---|---|---|---|
| Until the node says that it is up, with a cold cache | 0.3 s | 4.2 s | 4.7 s |
| Its memory by then | 152 MiB | 5.4 GiB | 5.8 GiB |
| `peak` at 30,000 for 8 s, p50 and p99 in ms | 5.1, 25 | 6.9, **42** | Not run |
| Its stage `journal` | 1.3, 3.6 | 2.2, 22 | |

The restart and the memory meet their targets. **The p99 is 1.7 times, against a target of 1.25.** The cause was not found; the scattered writes are the likely one.
The chain was fresh, and one that is about to be replaced is nearly twice as long.

Three changes came before this, and were not timed by themselves:
- A chain is decoded 4 MiB at a time. It is checked in an earlier pass, because a rotten step could ask for any amount of memory.
- A start leaves the second copy of a long chain to the scrub.
- Freed blocks are logged as runs. A deleted volume that lay in one piece takes 3 bytes for each MiB, where it took 1,536.

## Aged
Each node had one lane and 8 GiB. fio wrote 1,385 MB/s in sequence there, and 102,000 blocks a second at random.

| | Measured | Target |
|---|---|---|
| Uniform writes, once the data had been overwritten once | 31,600 a second at each node, so 62% of fio together | 100%: **missed** |
| Writes of 1 MiB | 323 MB/s, or 47% of a node's share | 80%: **missed** |
| The most of `peak`, fresh | 78,000 a second | |

The run was cut off there, so **`peak` on an aged store has not been measured.** XFS and ext4 both ran on a loop device with 1 GiB and right data, on a machine too busy to compare them.

**A wrong measurement.** The first script aged the store in several runs, and showed it nearly as fast as a fresh one. But each run zeroes its volumes first.
