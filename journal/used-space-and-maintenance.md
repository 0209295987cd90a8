# Used space, unused paths and maintenance

An operator's trial of 0.3 found that nothing named the large volume, that `status` said OK until writes failed, that `doctor` passed a deployment with no link, and that a clean stop read as a fault.

## Used space
| Option | Verdict |
|---|---|
| Count each volume's blocks as writes are applied. | Not built. A write would have to know whether its block is new, and the index is not read on the write path. |
| Ask the nodes when somebody lists. | Not built. Every listing would wait for the slowest node, and placement needs the figures too. |
| Each node's sync thread estimates from the last checkpoint, and reports what has changed. | Chosen. It runs at most once a second and for at most 1% of the time, and replaces the sizes that only busy shards had. |

The price is an estimate that lags by a checkpoint, and counts an overwritten block twice until its zone is merged. Sampling 16 pages of the index was 2% off even for 32 MiB, so a volume of up to 4 GiB is counted in full.

A warning at a fifth of the file system was the first idea. On a development machine with 56 of 252 GB available, it would have been two points from firing for an empty node. So the fifth is of what the node itself could hold. A second threshold, at a tenth of the disk, did fire there with 25 GB free, and is now at most 1 GiB.

With 12,000 volumes, each attached to 40 hosts, and about 20,000 writes a second, three runs of each listing took these times on a machine whose load was above its 32 cores:

| Listing | Seconds |
|---|---|
| `volume list` | 1.10, just after the attachment, then 0.33 and 0.43 |
| `volume list --json` | 0.38 to 0.55 |
| `volume top`, `volume show`, `capacity`, `node list`, `events` | 0.01 to 0.10 |
| `status`, `group list` | 0.04 to 0.22 |

## Latency for each volume
A histogram for each volume on the gateway's path would cost a lookup and two cache misses a request. Sampling would leave a quiet volume with no figure.
So a lane appends 16 bytes to a list, and the thread that reports sorts those into histograms. It sends two quantiles for each volume, once in five seconds.
By `perf`, at 20,000 writes a second on 1,000 volumes, appending took 0.06% of the nodes' and gateways' CPU time, and the nodes' counts 0.03%. All the threads that report took 0.37% (one run, a development build).
A later run of the listings, with no traffic, gave 0.58 s for `volume list` just after the attachment, and 0.39 s beside 30 snapshots a second.

## Unused paths
Nodes dial only the peers of their groups. Failing `doctor` while the link is unmeasured would also fail every sound new deployment, and a trial group would need an admin's credential. So the manager has unused nodes dialled, by
up to 16 nodes of each site, and the existing measurements do the rest. That also finds a new node that its peers do not list. Gateways do not take part.
The first version broke a test of promotion: that waited until a site's nodes had all their orders, now including this one. It waits only for the group's layout.

## Maintenance
It is a record in the catalog, and no process is told. A node already hands over when it is stopped, so a mode in the protocol would have added states and gained nothing.
The record ends by itself, because it suspends rebuilding. The refusal counts a process under maintenance as stopped even while it runs, so two operators cannot each take one site.
It is cautious: with no witness it refuses any node, although a group with two copies a site would survive one.

## False alarms
The reports of a witness and of the nodes are from different moments. In a drain of 604 groups, 1 of 120 samples of `status` said that the witness was not ready, because its report predated an admission. Another 10 warned with no advice, as they do while
one site's report is from the pause. `status` now allows for both, and gave no warning in 92 samples of two drains.

## Copies a site
The protocol needed no change. A move already adds a member and then drops one, and the simulator's manager has always varied the number of placements in each site.

Keeping the copy on the node with more free space left three nodes with 361, 148 and 91 of 600 groups, because that figure does not change within one command. The placer's weights do.

## Importing an empty image
`qemu-img convert -n` took 69 s for an empty TiB, against 5 s onto `qemu-nbd` (QEMU 7.2, a busy machine, one run), and under 0.1 s with `--target-is-zero`. QEMU zeroes 32 MiB at a time and waits for each, which is 49 s of round trips at 1.5 ms.
Even a read needs that round trip to know that its site is current. Answering sooner would rest on clocks, so it stays, and the procedure has the flag.
With `-W -m 16` the same copy took 6.0 s, and `nbdcopy` took 0.44 s (one run each, a busy machine). NBD's extended headers might let a newer QEMU zero more at once. They are not built, and 7.2 lacks them.
