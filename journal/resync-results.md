# The measurements of resync for 0.2

[docs/dev/resync.md](../docs/dev/resync.md) says how it behaves now.

## Measured

`scripts/bench-resync` runs the long cut scaled down, with three pairs of nodes on one link, and verifies both sites after each case.
These figures are from shared virtual machines of 32 cores, with the disks in memory (`LAB_PARENT=/dev/shm`) unless stated. The default
link has 300 Mb/s and 1.5 ms, which keeps only a thirtieth as many blocks in flight as 10 Gb/s does. Target 2 was measured three times with
`--bandwidth 1Gbit --backlog 5s` and uniform writes. Its figures with `--jitter 1ms`, and the single ones at 300 Mb/s, are from
[shortly before the last tuning](lulls.md). The other targets' are from before resyncs paused to measure the round-trip time; `busy`, `outrun` and a cut were run once since, and met.

| Target | Cases | Result |
|---|---|---|
| 1. At most 1.1 times what changed is copied | `copy` | **Met.** 1.000 times, and 1.02 on the link with framing. The same after a power loss of the survivor, which can add only the writes then in flight: 8 MiB for each shard. |
| 2. 90% of an idle link | `copy` | At 1 Gb/s **met narrowly**: 90 to 93%. With 1 ms of jitter **missed**: 75 to 86%, and as little as 60% on an overloaded host. |
| 2. 80% of what is spare | `share` | At 1 Gb/s **met**: 84 to 92% beside live writes at 50%, and 85 to 90% at 82%. With jitter, 81 to 93% at 82%, but at 50% **missed** in two runs of three, at about 75%. On an overloaded host, as little as 47%. |
| 2. Live p99 within 1.25 times | `share` | At 1 Gb/s **met**: at most 1.10 at 50%, and narrowly at 82%: 1.11 to 1.24. With jitter at most 1.22 at 82%. Up to 2.4 on an overloaded host. At 300 Mb/s 1.16 at 50%, but **missed** at 82%: about 1.6. |
| 3. It ends | `busy`, `outrun` | **Met.** With writes at 125% of the link it ended in 44 to 85 s (six runs). Hosts got three quarters of what they asked for, and no errors. |
| 4. An interruption repeats little | `interrupt` | **Met.** Three power losses of either site, or three cuts, repeat at most 0.2 s of copying in all. |
| 5. At most 64 MiB of dirty map for each TB | see below | **Met.** 7.5 MiB after the long cut, 3.9 if skewed, 30.3 at worst, and 0.001 when clean. That is for writes of whole blocks. Writes to parts of blocks [add up to 256](bugs/L2-resync-spreads-loss.md). |

Targets 1, 3 and 4 were run once more on the copy-on-write store, on a real disk, with the machine and the disk overloaded by other work.
All were met: 1.02 times on the link; `busy` ended in 11 to 61 s and `outrun` in 61 s, with no errors; three power losses of
either site, or three cuts, repeated at most 0.22 s. Resync got only 35 to 64% of the idle link there, and one `interrupt` case took 105 s.
With the disks in memory, seven `outrun` runs took 28 to 76 s.

The dirty map is built at full size, for 2.7 billion writes to 800 TB on 50 nodes. Each checkpoint [saves what has changed in it](bugs/H14-long-cut-swells-survivor.md), so a restart scans no
data: the fullest node has 103 MiB, and decodes it in 0.13 s.

    cargo run --release -p twinsite-bench --example dirty_map -- [--skew 0.9] [clean | comb | runs-then-comb | short-runs]

### Halden's time to full protection: a projection

Nothing was run at this size. It assumes that resync gets 80% of what is spare of 10 Gb/s, that the disks keep up, that nothing
compresses, and that all writes are made at the survivor and spread over many groups.

| Live writes during the resync | Uniform: 11.0 TB to copy | Skewed: 5.3 TB |
|---|---|---|
| None | 3 hours | 1.5 hours |
| 50% of the link | 7 hours | 2.5 hours |
| 82%, as during the cut | 22 hours | 5 hours |

A group that waits goes on dirtying blocks, and one that is admitted takes its share of the link. With `T` the time that the whole link
needs for the backlog, `L` the live share, and `k` the share of writes that dirty a new block (1, or 0.48 if skewed), that makes
`T / kL * ((1 - L)^(-k / 0.8) - 1)`. The first groups are protected within minutes, and the last take the longest. On an overloaded host
the uniform `busy` cases took 1.3 to 1.5 times as long as this formula says at 50%, and 2 to 3.5 times at 82%.

## Queued and outpaced groups
At 8 MB/s of writes on a full link, a group that had waited 12 s took another 50 to 60 s. Counted from the heal, groups that were kept wholly dirty [copied 3.1 to 5.5 times their size](shards-in-convoy.md).
