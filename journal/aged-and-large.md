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

## Aged, measured in full
`peak` now keeps to the first 16 MiB of 512 volumes, which are filled and overwritten twice beforehand. On volumes of 67 GiB it would mostly have extended the files.
The fresh store gets the same load. Each node had one lane, and its files took 11.0 GiB for 8 of data, so they were a little emptier than the target's 80%.
One run of a release build, with no core taken by the hypervisor (`c78de872`). The latencies are of 8 s, where the target asks for five minutes.

| | Aged | Compared with | Target |
|---|---|---|---|
| Uniform writes, in the last 20 s of the ageing | 66,000 a second at each node | fio on the same files: 144,500 | 100%: **missed**, at 91% |
| The most of `peak`, of 140,000 offered for 4 s | 68,900 | Fresh: 111,600 | 80%: **missed**, at 62% |
| `peak` at 62,500, which is 70% of that 80%: p50 and p99 | 6.7, 67.5 ms | Fresh: 3.9, 5.8 | 1.25: **missed**, at 11.6 |
| Writes of 1 MiB, before the ageing | 541 MB/s | A node's share: 1,167 | 80%: **missed**, at 46% |

**What remains is the count of requests.** By fio, this kind of disk takes about 7 µs for a request and 3 for each block. A checkpoint makes a request for each gap, where a fresh store's joins hundreds of blocks.
The third row runs at 91% of what the aged store carries, which is the likely cause of its p99. It was not measured by stage.

Large writes now keep the disk at 93% of fio's rate, since each is written four times there. So [writing them once](large-writes-once.md) could now gain speed on a shared disk. Its cost in safety is unsolved, so it stays out.

### Which gaps to fill
Requests for each block under uniform writes, in a model of the allocator (`exp/gaps.c` in `322560a1`). In brackets are the blocks for each step in the map's log.

| | 50% full | 80% | 89% |
|---|---|---|---|
| Every gap of the emptiest segment, as before | 0.20 (205) | 0.63 (95) | 0.80 (53) |
| The longest gap of the heap | 0.13 (9) | 0.52 (3) | 0.76 (5) |
| No single block, while any gap is longer | 0.18 (192) | 0.52 (4) | 0.76 (6) |
| **The same, while a segment's longer gaps save eight requests (chosen)** | 0.18 (192) | 0.54 (19) | 0.78 (35) |

Its gain in time was not measured by itself. A large store keeps only an eighth spare, so it is in the last column, and gains almost nothing.
More would need more spare space, or separate segments for blocks that are soon rewritten. Neither was built.

**The virtual disk is not steady.** On another machine the same ageing fell from 38,000 writes a second to 11,000, with pauses of 4 ms and more in single requests, after fio had made 127,000 in 3 s.
The likely cause is its host's cache. So fio now runs for 20 s on the nodes' own files, and the rise from 62% to 91% may be largely the machine's.

On loop devices in memory, with 1 GiB on a busy machine, uniform writes ran at 64,000 a second on ext4 and 58,000 on XFS, in one run each.

## 50 TB again
The gaps that the load will fill are now written beforehand, and a store of 500 GB with the same scattering tells age from size. `peak` at 30,000 for 5 s, one run each, just after the aged run.

| | Empty | 500 GB | 50 TB |
|---|---|---|---|
| Until the node is up | | 0.2 s | 6.3 s, in 6.2 GiB |
| p50 and p99 in ms | 4.6, 8.5 | 23, **463** | 126, 6,174 |
| The stage `journal` | 1.2, 3.5 | 10.5, 74 | 24, 101 |
| Cores taken by the hypervisor | 0.2 | 0 | 18 |

The last column is void, so **the target is still not shown.** The middle one is unexplained. It may be the scattered gaps, or the host writing back the aged run.

## Holes between checkpoints
Holes are punched only between checkpoints, so letting each follow the last at once stopped that. Beside 60 MiB/s of writes, none of 400 MiB that had been trimmed came back in 20 s.
The next checkpoint now waits for the punching, for up to a ninth of the time that the last one took, and at most 250 ms.
