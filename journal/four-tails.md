# Four slow figures, and their causes

Unless it says otherwise, each figure is one run of a release build on a quiet machine of 32 cores, with the disks in memory.
The variants were switched by "Try the pacing with its constants taken from the environment" (`5ca0330f`).

## `database` was waiting for its generator
Its p99 was [94 to 530 ms](the-main-job-on-lanes.md). We suspected the bulk window, and lease checks behind data. The stages cleared both: `node_queue` had a p99 of 0.06 ms.

| p99, ms | Four runs |
|---|---|
| At the clients | 3.4, 31.7, 3.6, 4.7 |
| The generator's lateness | 0.9, 29.9, 1.1, 2.2 |
| All stages, from the gateway inward | 2.6, 2.9, 2.6, 2.9 |

One thread a site sent 56,000 requests a second and verified 400 MB of reads, which is just about all that it can. It now gets three.
The one run since had 0.9 of a core taken by the hypervisor. The lateness was 0.8 ms, and the p99 6.1 ms beside the floor's 3.3.

## A survivor's extra 4 ms
At 100,000 writes a second, 10 ms from the witness, the p99 was 16.5 ms. It is now 12.1, though on 1,000 volumes where it had been 3,000. Three changes came together, with cheaper lanes, and were not measured apart.
- The witness's two threads ask for [a short slice](who-goes-first.md), as lanes do. That is the likely gain, since 4 ms is the kernel's tick.
- A batch of saves is one list. It was a tree with a list for each group, and allocation took a quarter of the witness's thread under 12,000 groups.
- A step of a report takes 16 groups, and more only if the turns between steps are long. It took 750 of 12,000.

Polling at the witness gave 13.0 ms, so it was not kept. Reads still had a p99 of 15.8 ms. Only 16 lease checks could be under way, which is too few for 10 ms, so the limit now follows the round trip.
That gain, and 12,000 groups, were not measured.

## The long cut
`scripts/bench-long-cut /dev/shm 100000 7 17 1000` now shows the p99 of each second. In ms:

| | Each second | In sync after the heal |
|---|---|---|
| As it is | 1896 1502 642 14 12 16 13, then healed: 19 11 9 6 7 8 8 7 6 4 5 8 6 5 9 5 5 | 20 s |
| Lanes resync side by side, and the throttle's least target is 0.4 ms | 2005 1787 1174 482 175 14 12, then healed: 16 10 10 726 229 6 6 36 4 3 2 4 2 2 2 3 2 | 9 s |

The whole run's p99 of 1.4 s is the stall at the cut and the backlog behind it. The survivor lost power just after the load in the first run, and under load in the second, at the 726. All copies were identical afterwards.
[The earlier 3.2 s](deep-reads.md#the-long-cut-as-a-whole) did not recur. That survivor had less to spare, but its run has no figures by the second.

A chunk is now written to its socket at once. Before, it waited for its whole turn, and the throttle took that time for a queue. The gain of this alone was not measured.

The second row was not kept. It gives up the order of a node's groups, and a small target is what protects writes on a full link. It does show that one node's resync under load is held back by its own rules, and not by the link.

**Projection.** The first run cleared 1.5 GB of a backlog of 2.6 in 17 s, under 410 MB/s of writes. At that pace a node that takes 100,000 writes a second needs four times as long as the cut lasted.
That is 12 hours after a cut of three, if 250,000 writes a second fall on so few nodes. Those writes also take 82% of 10 Gb/s once they are mirrored, for which [the manual's formula](../docs/dev/resync.md#how-long-it-takes) gives 5 to 22 hours. Nothing was run on a disk.

## `stampede_600_groups` took five minutes
Of 313 s, the cut and the heal took 5. The rest was 36,000 handshakes, one at a time, each with a round trip to the other site or the witness. Sixteen at a time, it takes 52 s. Both runs were on a busy machine.

## Not solved
- **Live writes beside a resync.** In memory, on 500 Mb/s and a busy machine, their p99 was 1.16 times the usual. That supports the guess that the 2.1 comes from the one shared disk. The runs on 2.5 Gb/s that were to show it ran out of time.
- **A cut under 12,000 groups of four shards.** A profile of `examples/stampede.rs` still has no function above 6%. It needs one decision for many groups, which is another protocol.
