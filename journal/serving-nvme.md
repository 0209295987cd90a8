# Serving NVMe/TCP

## The problem
The target existed as [state machines](nvme-without-sockets.md), and the gateway had a [seam](a-seam-for-front-ends.md) for it. Hosts, ids, portals, a listener and a front end were missing.

## The ids of namespaces
A host writes to an id, so one that passes to another volume is a write to the wrong volume.

| Option | Why not |
|---|---|
| 32 bits of the volume's random id | It needs no state, and survives any loss of the catalog. But Linux's scan of the list visits every id below the highest, to remove those that have gone. That was recalled from its source, and not tried. |
| A counter in the catalog alone | A restore or an adoption would renumber volumes and reuse ids. |
| A counter in the log | A change of the protocol, for a number that only gateways use. |
| **A counter in the catalog, which the gateways remember** | Chosen. A gateway never lets an id change its volume, nor a volume its id, and tells a new manager what it has seen. |

Volumes get into a group's record in many ways: creation, import, cloning, adoption and restore. So none of those gives ids. `Manager::edit` completes every group that it saves.
The same step admits a registered host to a volume, whether it was attached by a command, by a set, or before it was registered.

## Sizes
The directory has had no sizes since 0.4, because they may be old. Linux gives a device the size of whichever path it has scanned last, so one stale gateway could shrink a mounted device.
A new controller therefore asks the shard, or else the manager, before its Connect is answered, and is refused as busy if neither answers. The directory's size only ever raises that.
To hold the host's Identify until its paths had opened would have saved that question. But a shard that does not serve would then have outlasted the keep-alive, and the host would have got no status.

## Refusals
Linux gives a path up for good when a Connect fails with Do Not Retry. So a gateway that may only have yet to hear from the manager says that it is busy.

## Smaller decisions
- **Paths open as soon as the host is proven,** since the log must know a host's far paths before a split. So a host of a set opened the draft of a `volume copy`, and the final renaming would have been refused. Drafts now admit no host.
- **Discovery asks for no secret,** since nvme-cli passes none to the well-known NQN. Each discovery socket has a subsystem of its own, and stays among the evictable handshakes.
- **Any keep-alive is accepted, also none.** The hold of `--resume manual` needs a host that was cut off to lose its controllers. Refusing long keep-alives would have done that, and turned some initiators away. TCP's own probes do it after 10 s.
- **The front end's clock counts its own ticks.** A gateway that was frozen would otherwise end every controller as it woke, before it had read their keep-alives.
- **A host may owe 2 MiB of data, for 2 s.** Each R2T holds room that other hosts of the shard need.
- **`hosts connect` does not make discovery persistent.** The udev rule of nvme-cli would then connect new subsystems without our keep-alive and without the secret.
- **A lab names the address in the gateway's environment.** A key in the settings would stop 0.4.1, which labs start for upgrades.
- Controllers' ids come from 63 ranges, by the portal's number. Random ones would collide in about one subsystem in 10,000 with four paths, and Linux refuses the second.

## What was tried
An emulated Linux 6.1 with four paths, ext4 and fio, in `guests::multipath`. The machine was two to three times oversubscribed, so about a second of each figure is the guest's own.

| Fault | The longest request |
|---|---|
| A gateway dies, with round-robin | 1.1 s |
| A gateway freezes, with round-robin | 4.2 s |
| The host's site loses a cut | 1.6 s |
| Its gateways and node are killed | 1.1 s |

One run failed, at five times oversubscription. The guest did under 20 requests a second, missed its keep-alives at all four gateways before any fault, and had a request of 25 s.

By hand, Linux 6.12 with nvme-cli 2.13 ran the printed commands with a secret, and then ext4, fio with verification and `fstrim`, with no error. That guest had no udev, so the name under `/dev/disk/by-id` was not seen.

With the log's rule replaced by the stamps of anonymous clients, the test of a held-up write lost the later write, as it should.
The fuzz target ran for five minutes on one busy core: 185,000 inputs, and no failure.

## Speed
The aim was `peak` at 150,000 writes a second with a p99 within twice the floor's. **It is missed.** These are three runs of 10 s on 32 cores, with 12,000 volumes in memory, by `bench --nvme`. No read was wrong.

| Cores stolen | Carried | p50, ms | p99, ms | The floor's p99 | The generator's lateness at p99 | Gateways' cores |
|---|---|---|---|---|---|---|
| 0.2 | 149,790 | 6.5 | 98 | 2.5 | 93 | 8.0 |
| 1.4 | 139,243 | 62 | 9,043 | 8.1 | 198 | 7.5 |
| 5.5 | 143,986 | 126 | 7,478 | 34 | 150 | 7.3 |

In the quiet run the generator itself was late: it had the six threads that suffice for NBD, and a write now takes it two sends and two receives. Inside the gateways, a write's p99 was 14 ms.
More threads for the generator are the first thing to try, as with `--threads 5`. That has not been measured.
