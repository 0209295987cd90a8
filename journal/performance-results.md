# The measurements of speed up to 0.3

The present figures are in [docs/performance.md](../docs/performance.md).

Everything here is through NBD, with TLS and checksums on, every write durable and every answer verified. The data is
fresh and the traffic skewed. The **floor** is a bare server across the same link that makes each write durable and
replies, at the same rate in the same run. Latencies are those of the worse site. No run returned wrong data.

**The peak of 400,000 writes a second is not met.** In an independent measurement on 12 nodes a site, 0.2 carried 363,000 of them, with a p99 of 11 s.
A resync from a cold disk moves about 24 MB/s a node, because a node reads one block at a time. Since then only bugs have been fixed, and nothing has been made faster.

## What the fixes of 0.3 cost
One host at site a uses one volume with requests of 4 KiB, in a default lab on an idle machine with 32 cores. The link's round trip is 1.5 ms, and the witness's 10 ms.
`74beba3` and `2a265c53` ran in turn, three times each, for 3 s a case. Each figure is the range of the three runs.

| Case | `74beba3` | `2a265c53` | Cause |
|---|---|---|---|
| A lone write, p50 | 1.97 to 2.00 ms | 1.97 to 2.02 ms | |
| Writes a second, 256 at a time | 54,000 to 73,000 | 70,000 to 71,000 | |
| A lone read, p50 | 0.15 to 0.17 ms | **1.75 to 1.80 ms** | [Each read checks the leases](bugs/L13-paused-machine-reads-stale.md). |
| Reads a second, 256 at a time | 193,000 to 246,000 | **77,000 to 79,000** | The same. |
| At a survivor, a lone write, p50 | 0.29 to 0.36 ms | **11.7 to 11.8 ms** | [The witness saves each position](bugs/L12-survivor-loses-newest-writes.md). |
| At a survivor, writes a second, 256 at a time | 118,000 to 132,000 | **11,200 to 11,300** | The same. |
| At a survivor, a lone read, p50 | 0.16 to 0.17 ms | **10.6 ms** | The check of the leases goes to the witness. |

Since those runs, writes to a shared journal [reserve their places](bugs/L13-failed-write-lands-late.md). At 20,000 a second to 8 blocks, that took their p99 from under 3 ms to **5 ms at the sequencer's site and 10 ms at the other**.
The figures for the journal on this page are from before that.

Every write now also [waits for a sync at its gateway](bugs/L12-gateway-forgets-its-last-second.md), which only the next table includes. `6d1d9181` has neither that nor the reservations, and `1e8388c3` has both.
They ran `scripts/bench-cases` in turn, three times each, for 5 s a case, with every process on one disk. Latencies are those of the worse site.

| Case | `6d1d9181` | `1e8388c3` |
|---|---|---|
| `depth-1`, p50 | 2.0 to 2.1 ms | **2.4 to 2.7 ms** |
| `saturation`, writes a second | 94,000 to 117,000 | 91,000 to 117,000 |
| `rate:20000`, p50 and p99 | 2.5 to 2.6 ms, and 3.3 to 6.2 ms | **3.7 to 4.0 ms**, and 4.8 to 7.7 ms |
| `rate:50000`, p50 and p99 | 2.6 to 3.1 ms, and 3.7 to 7.2 ms | **4.3 to 4.6 ms**, and 5.9 to 7.9 ms |
| `journal`, p50 and p99 of its writes | 2.5 to 2.6 ms, and 3.4 to 5.0 ms | **9.6 ms, and 12.0 to 12.5 ms** |
| `journal`, bytes on the link for each byte written | 1.04 | **1.56 to 1.57** |
| `database:20000`, p50 and p99 of writes | 3.4 to 4.7 ms, and 7.3 to 115 ms | 4.7 to 5.0 ms, and 9.2 to 9.7 ms |

Also since those runs, a write over TCP that follows 0.1 s of silence [waits for a round trip to its host](bugs/L7-closed-connection.md#writes-that-were-held-up).
A later comparison with `efab90b9`, which has that check, used `scripts/bench-cases` from both sites, again in turn and three times each, for 5 s a case. One run of each build was disturbed by other work on the
machine's host, and gave the highest latencies.

| Case | `74beba3` | `efab90b9` |
|---|---|---|
| `depth-1`, p50 | 1.96 to 2.23 ms | 2.03 to 2.13 ms |
| `saturation`, writes a second | 84,000 to 132,000 | 112,000 to 124,000 |
| `rate:20000`, p50 and p99 | 2.5 to 2.6 ms, and 3.6 to 7.1 ms | 2.6 to 4.6 ms, and 3.7 to 14.7 ms |
| `journal`, p50 of its writes | 2.4 to 3.1 ms | 2.5 to 12.4 ms |
| `journal`, p50 of its reads | 2.0 to 2.6 ms | **4.3 to 17.7 ms** |
| `database:20000`, p50 of writes | 3.7 to 4.7 ms | 3.7 to 4.1 ms |
| `database:20000`, p50 of reads | 1.3 to 1.7 ms | **3.9 to 4.3 ms** |

The last fixes of 0.3, to fencing, repair and the dirty map, cost nothing that these cases show. `470afde0` and `d86aea41` ran in turn, three times each, for 5 s a case.

| Case | `470afde0` | `d86aea41` |
|---|---|---|
| `depth-1`, p50 | 2.44 to 2.60 ms | 2.46 to 2.62 ms |
| `saturation`, writes a second | 94,000 to 111,000 | 93,000 to 116,000 |
| `database:20000`, p50 and p99 of writes | 4.7 to 5.0 ms, and 10.3 to 11.0 ms | 4.4 to 5.1 ms, and 9.5 to 10.7 ms |

So put the witness as near as a third site allows. The costs in availability are in [promises.md](../docs/dev/availability.md#what-costs-availability), and each bug's file in the [journal](bugs/README.md) gives its own.
The figures in the rest of this page are from before these fixes.

## On one machine
A lab with one node a site, 1.5 ms and 10 Gb/s apart, on an idle virtual machine with 32 cores. Both sites share its one
disk. Three runs of each case, of 5 s after 3 s of warm-up, which at the higher rates wraps the journal several
times. Depth 1 and the quiet cases ran for 2 s. The code is that of `eb06d6f`. In the run marked †, the machine's host
was taking its cores away.

    cargo build --release && WARMUP=3s DURATION=5s scripts/bench-cases

![p99 against load](performance/latency.svg)

| Case | Target | Measured | |
|---|---|---|---|
| Depth 1, p50 over the floor's | 1.15 | 1.06, 1.05, 1.07 (1.9 to 2.1 ms) | met |
| The same with two copies a site | 1.25 | 1.16, 1.20, 1.17 | met |
| Saturation | | 158,000, 144,000, 142,000 writes/s; `v0.1.0` took 33,000 to 43,000 | |
| 10,000 writes/s, p99 over the floor's | | 1.03, 1.08, 1.14 | |
| 30,000 | | 1.26, 1.14, 1.01 (3.4 to 3.7 ms) | |
| 65,000 | | 1.30, 1.33, 1.27; p99.9 1.6, 1.6, 3.6 | |
| 90,000, which is 57 to 63% of saturation | | 1.54, 1.38, 1.42 (5.2, 4.6, 4.5 ms); p99.9 1.7, 1.6, 1.8 | |
| 100,000, on a second machine that saturated at 136,000, 134,000† and 147,000 | 1.5, and 2 at p99.9, at 70% | 2.07, 5.4†, 1.75 (7.3, 20†, 5.6 ms); p99.9 1.9, 3.2†, 1.8 | **missed** |
| The shared journal, p99 over that of unrelated blocks | 1.1 | 1.01, 1.13, 0.92 (2.9 to 3.9 ms); its neighbours 1.05, 1.16, 0.88. Since its writes reserve their places, about 2 to 3 at a light load | **missed** |
| A journal beside 1 MiB writes at 1 Gb/s, p99 over its quiet value | 2 | 2.51, 2.30, 2.00 (5.5 to 6.1 ms) | **missed** |
| A read of a quiet block, p50 above `qemu-nbd`'s | 0.2 ms | 0.14, 0.16, 0.14 ms\*; it then took 0.16, 0.17, 0.21 ms in all | **missed** since 0.3 |
| CPU a write, over all nodes and gateways | 40 µs | 31, 35, 35 at saturation; 56 at 90,000; 159 at 30,000 | met only at saturation |
| Link above the payload | 3% | 1.8 to 2.8% from 30,000 writes/s; 4% at 10,000; 5.7% at depth 1 | met under load |
| The link with data that compresses 2:1 | less | 0.55 of the payload\*, and 0.53 in the database mix | met |
| Twice saturation, throughput over the peak | 90% | 91%, 104%, 108%, offered 280,000; at most 921 MiB; no errors | met |
| Memory a TB | 256 MiB | 81 at rest, and 178 in a checkpoint, beside about a journal's worth | met |
| Restart with a full journal, at worst | 5 s | 3.0 to 4.7 s with 4 KiB writes; 1.9 to 2.9 s with 2 KiB or 512 B; and 0.5 s for each TB stored | met for a small store; **missed** with 4 KiB writes beyond 1 to 4 TB |

\* Measured with earlier code, on another machine of the same kind. The last two rows are from
[journal/a-toll-for-small-writes.md](a-toll-for-small-writes.md).

The database mix is 20,000 requests a second of 512 B to 256 KiB, two reads to a write, compressing 2:1, in bursts of
eight. Its writes had a p50 of 3.0 to 3.4 ms and a p99 of 7.1 to 7.9, beside a floor of 2.6 to 2.8 and 5.5 to 5.9. With two
copies a site, four nodes on the one disk saturate at 90,000, 77,000† and 102,000 writes a second.

`b7341df`, whose write path is nearly the same, ran in turn with these and had worse moments: p99s of 104 ms at 10,000 writes a second,
46 at 90,000 and 261 at 100,000, and saturation as low as 93,000. Nothing that has changed since is known to cure them.

### What is in the way
- **Near saturation, a node's one thread.** It spends about 7 µs on a write, thinly spread over memory copies, TLS and the
  kernel, and a write passes through such a thread four times. The shared disk is also near its limit, since the mirror
  writes nearly three times the floor's bytes. A run can also fall behind while
  [memory is first touched](fresh-memory.md), which is the likely cause of those worse moments.
- **More nodes on one machine do not bring it nearer the floor.** With four a site, 80,000 writes a second had a p50 of
  3.7 to 4.0 ms and a p99 1.8 to 1.9 times the floor's. They share one disk, and a site's one gateway sends smaller batches.
- **Below saturation, CPU time is spent to lower latency.** Threads [busy-poll between steady writes](keeping-vigil.md). With
  `poll = false`, which is the default below eight cores, depth 1 is 1.2 times the floor, or 1.4 to 1.6 with two copies.
- **Large writes are slowed to keep small ones fast.** Beside a host's journal, 1 MiB writes got 142 to 158 MiB/s in all, which is two thirds of a
  1 Gb/s link's two directions. See [the congestion window for bulk writes](small-writes-pass-bulk.md).

## On separate machines
Virtual machines of 4 cores: 16 nodes and 10 load machines a site, 2 ms apart, with 12,000 volumes in 600 groups and a
connection to each. Only 4 MiB of each volume was written. Their traffic goes through tunnels that use their own cores and
lose packets, so their tails are long. The floor has the same hops, through `twinsite bench floor-relay`. Latencies are the
median over the load machines. The code is that of `faf1c5e`, less the incremental checkpoints.

| Case | Target | Measured | |
|---|---|---|---|
| 400,000 writes/s, p50 | | 5.3, 5.6, 5.4 ms; the floor's 6.5, 6.8, 6.6 | |
| The same, p99 | 1.5 times the floor's | 63, 45, 75 ms; the floor's 57, 59, 52 | met: 1.10, 0.77, 1.45 |
| Scaling from 2 nodes a site, one run each | 85% of linear | 104% at 4, 86% at 8, 73% at 16 | **missed** at 16 |
| One group of 1,000 volumes | 130,000 writes/s | 132,000 offered and carried, p99 8.3 ms | met |
| A node dies at the peak | 2 s, normal in 5 | 1.0 s, normal in 2 | met |
| Then the link is cut | 2 s, normal in 5 | 1.6 s, normal in 2; a few writes took 1.95 s, 4 s later | met |

At 16 nodes there were only 10 load machines a site, where the smaller runs had one for each node. After the cut, hosts at
the dead node's site rightly got errors for its groups.

A later series had other machines, 3 ms apart, whose hosts took up to a third of their time, and once half. Each run offered
400,000 writes a second for 10 s. No lease was lost. Times are in ms, and the floor ran once for each row that has it.

| Copies, nodes and load machines a site | Code | Writes/s | p50 | p99 | Errors | |
|---|---|---|---|---|---|---|
| 1, 16, 16 | The floor | 400,000 | 6.6 | 29 | | |
| | `934afbc` | 400,000; 401,000 | 13, 13 | 221, 325 | 0 | |
| | `08bec9b` | 400,000; 400,000 | 12, 12 | 218, 318 | 0 | |
| | `be600a8`\* | 400,000 | 17 | 163 | 0 | **missed**: 5.6 times the floor |
| 2, 28, 16 | The floor | 400,000 | 15 | 48 | | |
| | `08bec9b` | 369,000; 387,000; 393,000 | 37, 31, 27 | 12,088, 1,603, 599 | 3,361, 0, 0 | **missed** |
| 2, 16, 10 | `be600a8`\* | 239,000; 256,000 | 4,600, 3,500 | 17,200, 15,800 | 0, 0 | overloaded, and hosts only wait |

\* Built without link-time optimisation, and with some logging. It has the last of the
[fixes for errors under overload](overload-without-errors.md), and was not run with 28 nodes.

So the tail that met its target on the first machines missed it widely on these, with the older code too. With two copies a
site the peak has not been carried in full on such machines, where the tunnels and other system work take more than a core of the four.

![Scaling](performance/scaling.svg)
![A node dies, then the link is cut](performance/failure.svg)

To repeat it, write the files with `scripts/deploy-files`, import the volumes, and on each load machine at once run:

    twinsite bench --nbd a=127.0.0.1:10809 --volume v0,v20,v40,... --volume-size 4MiB --reads 0 --rate 20000 --json

`--floor a=RELAY:PORT` in place of `--nbd` measures the floor. `scripts/plot` redraws the plots.

## Sizing
These follow from the figures above. They are for 4 KiB writes; count a longer write as one for each 4 KiB.

- **Nodes.** With cores to spare, one takes about 130,000 writes a second, from both sites together, and keeps near the floor
  up to 65,000. Plan on 40,000: a site needs *rate × copies a site ÷ 40,000* nodes, and one to spare. That is 11 for 400,000
  with one copy and 21 with two. It is a projection: the small machines above needed more.
  A node is one busy thread, so run one for each disk of a large machine.
- **Cores.** Two for a node. One for a gateway, for each 40,000 writes a second.
- **Memory.** 700 MiB for a busy node and 900 for an overloaded one, which largely follows `journal_bytes`, and 256 MiB for each TB that it stores.
- **Disks.** Flash, that syncs in well under a millisecond. Each byte is written up to twice. Leave an eighth spare.
  All of this was measured on stores of a few GiB. Terabytes of cold data will be slower, by how much is not known.
- **The link**, each way, with writes evenly split: *rate × size × 0.51*. Leave as much again if resync is to be quick.

| Writes a second | 4 KiB | 8 KiB | 16 KiB |
|---|---|---|---|
| 100,000 | 1.7 Gb/s | 3.3 Gb/s | 6.7 Gb/s |
| 400,000 | 6.7 Gb/s | 13 Gb/s | 27 Gb/s |
