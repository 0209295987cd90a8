# Making the stampede cheap

## The problem
With 12,000 groups on one node a site, the audit's `stampede_12000_groups` stalled for 2.5 to 3.2 s. The target is 2 s.
A peer is suspected after 1 s of silence, so the work has to fit into the other second. `perf`, cut into tenths of a
second for each thread, showed where it went:

- **The witness** ran flat out for 1.3 s, and each **node** for about as long. No function stood out. A group is visited
  about a dozen times, 11,999 others come between two visits, and each visit was a string of cache misses and allocations.
- **Each gateway** burnt half a core doing nothing. Every tick went through all 6,000 waiting shards, and every poll
  through all those that a full window had crowded out.

## Options
The rules stayed as they were. The figures are CPU seconds in the 2.5 s after the cut, from one profile each.

| Step | Witness | Each node | Each gateway |
|---|---|---|---|
| At first | 1.20 | 1.37 | 1.46 |
| mimalloc, which also brings huge pages | 0.61 | 0.72 | 0.77 |
| Hash tables, lists inside their owners, and gateways that leave waiting shards alone | 0.43 | 0.48 | 0.42 |

Two more were not built. Suspecting a peer as soon as its connection is given up would gain 0.2 s, but a link that is
back by then would cause a split. One decision for all the groups of a pair of nodes would gain most of the rest, but is
another protocol, with another model check.

## Results
On a quiet 32-core machine the stall is 1.53, 1.67 and 1.67 s.

With about as many runnable threads as cores, and the lab on a disk that others
were using, the stall was 1.98, 1.73 and 1.92 s. Two runs with the lab in memory gave 1.64 and 1.47 s, and one before TLS came
gave 2.05 s. With 600 groups it is 1.15 s. In the best run the witness was still flat out for 0.4 s, so it is what to work on next.

On a machine with two to five times as many runnable threads as cores, taken in turn, the three builds stalled for
2.65, 4.92 and 2.22 s; 2.13, 2.22 and 1.76 s; and 2.97, 2.09 and 2.21 s. So a starved machine still misses 2 s, and there
the last step cannot be told from noise. With the whole lab and its clients on two shared cores the scenario passed, with
a stall of 2.44 s.

## A second round
That build later stalled for 2.03 s on 12 shared cores. A timeline of each thread showed why. Every alarm rang at once, so all
12,000 groups took each step before any took the next, in the order of their random ids. Every visit missed the caches, and the
gateways had nothing to do until the witness had finished. The rules and the encodings again stayed as they were.

The figures are CPU seconds of the main thread during the decisions, from one profile each on a busy machine.

| Step | Witness | A node | Stall |
|---|---|---|---|
| Before | 0.83 | 0.75 | 1.96 s |
| Clones of a configuration share it, small maps lie inside their owners, and a node wakes its groups in waves, one a tick | 0.44 | 0.56 | 1.61 s |
| Alarms ring in the order in which they were set, which is the order of the groups in memory | 0.25 | 0.36 | 1.48 s |

On two cores everybody's work counts, and the manager did more than the witness, because the audit keeps asking for `status`.
So its tables are in the order of creation too, it keeps freed memory for half a minute, and `status` copies its answer less.
Gateways find a shard by hash. These small steps were not measured one by one.

Old and new took turns on an idle 32-core machine, with the lab on its disk, in two sittings:

| Stall in seconds | All 32 cores | Lab and clients on two cores |
|---|---|---|
| Old | 1.64, 1.58, 1.38 | 2.40, 2.44, 2.44 |
| Most of the changes, with waves of 1,536 | 1.47, 1.40, 1.37 | 2.09, 2.07, 2.02 |
| Old, again | 1.83, 1.64, 1.56 | 2.69, 2.37, 2.55 |
| **All of them**, with waves of 2,048 | **1.44, 1.38, 1.48** | **2.13, 1.85, 1.90** |

The aims were 1.35 s and 2 s. The first was missed, and the second in one run of three. On two cores that other work shared, the
new builds stalled for 2.23 to 2.56 s. The nodes are now the slowest part, and no function takes a tenth of their time. The last
0.1 s or so is the audit collecting its 12,000 answers in turn.

Not built: holding reports back during a stampede, since the manager takes 1.5 s of silence for absence; and filing dockets
by age instead of by id, which would let a save touch fewer pages, and might spare half of the 0.1 s that saving takes.

## The witness's memory
It took 0.7 MiB for each node. Each of a node's two lanes reserved 256 KiB to read into and 64 KiB to read ahead, and huge pages
made it all real. A lane now starts with 1 KiB and doubles it when a read fills it, and a witness reads ahead by 8 KiB. In an idle lab
of 2 and of 128 nodes the witness took 28 and 108 MiB before, and 29 and 33 MiB after.

## A clean shutdown is a stampede too
A node that is told to stop offered all its groups at once. With 3,000 copies on it hosts stalled for 278 and 303 ms, where
the target is 200. It now hands over 256 at a time, and they stalled for 114 and 121 ms.

## What failed, and wrong guesses
- Huge pages made each NBD connection's untouched 128 KiB buffer real, and faulting them in took a fifth of a gateway's
  time. The buffers now start small.
- The heal takes 7 to 35 s, and that is not CPU. On a noisy machine resync takes scheduling delay for a queue and stays near
  its floor of one block a round trip. No host waits for it, so it was left alone.
- `two_copies_split` and `standby_witness` once stalled for 14 to 15 s. Twenty more runs of each, with ten seeds, on a disk
  and in memory, stalled for 1.06 s at most. Stopping every process for 14 s gives 14.2 and 16.0 s, and hanging every node's
  disk for as long gives 15.0 and 16.2 s. Either would explain it, and neither is proved. The audit's diary now says when the
  machine or its disk stood still.

## With lanes
The cost follows the shards. A profile of `examples/stampede.rs` with 3,000 groups of four divides the witness's time into encoding and decoding (35%), making announcements (19%),
taking reports in (10%), the proposer's rules (11%) and much else. A node's lane needs 40% of the witness's time. So no change to the witness alone, threads included, brings 48,000 shards under 2 s.

But 12,000 volumes need only 12,000 shards. The other 36,000 were empty ones, which `group create` took in advance. It now takes them only while the catalog has fewer than 2,000 to spare,
and later groups gain a shard with each volume, as imported ones do. Halden's 600 groups are created as before, and no way of creating its 12,000 volumes gives it more than about 14,000 shards.

`scripts/bench-stampede` cuts the link under 12,000 groups of one shard, which take 12,000 writes a second at site a. On a quiet machine the p99.9 of the whole run was 1.51 s, in one run, with no errors.
The dev profile on a machine with twice as many runnable threads as cores gave 1.84 s, and the witness's thread was flat out for 0.85 s of that. The audit's `stampede_12000_groups` passed there with 2.68 s,
before the witness had its [ring](one-trip-at-a-survivor.md). 12,000 groups that really have four volumes each were not run on processes, and by the example still stall for about 3.7 s.
