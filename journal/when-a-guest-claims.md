# When a guest claims, and what libvirt tells

## The problem
The hook claimed at `prepare`, and the claim named no guest. So a start that libvirt then refused fenced the running guest, a copied definition took another guest's disk, and saved memory overwrote its successor.

## What libvirt calls
| Event | Calls, in order |
|---|---|
| A start | `prepare`, `start`, QEMU opens its disks and reads sector 0, the CPUs run, `started` |
| A migration's destination | `migrate`, and then as a start, with `-incoming` |
| A restore | `restore`, and then as a start, with `-incoming` |
| Any end, also of a start that has failed | `stopped`, `release`. Only from 10.5 does `release` have the reason. |

## When a booting guest claims
| Option | Verdict |
|---|---|
| At `prepare` or `start` | No. Another hook or QEMU's lock on a file can still refuse the start. |
| When QEMU opens a disk | No. It finds a locked file only afterwards. |
| At `started` alone | No. The guest runs by then, and may have read what its former self then changes. |
| At the first request beyond sector 0, or at `started` if that comes first | Taken. The disks are opened with grants that lock and fence nobody, and each connection moves to its claim when it is first used. |

The earlier steps make trials of the claims, so that `virsh start` fails with the reason. qcow2 and LUKS read a header as they open, so there a failure of QEMU itself still comes after the claim.

## Saved memory
Nothing in an image says which run has saved it, and a hook cannot add that. So the question is whether the image can be the last save.

| Rule | Verdict |
|---|---|
| The seat's last run was at this gateway | Not enough: it passes an old image after a later run here. It also refuses a sound restore at another machine, which 0.4.1 allows. |
| The seat's last run has ended in a save | Not enough: `libvirt-guests` saves at both machines in turn. |
| The last run has ended in a save, and was here if this machine's last run was saved too | Taken. The older of two images that are kept by hand still passes. |

libvirt 9.0 gives the hook no reason, but it writes one into the guest's log before it calls the hook. The hook reads that.

## A source that has ended
A destination writes once its source has ended. If the hook then says that the source was shut down or destroyed, its destinations are ended too, unless one has already asked for the disk since the source's last write.
That spares the operator who kills a frozen source as the error tells him to. Post-copy cannot wait for the source, so it is a mark in the guest's metadata.

## A guest with no disk
It used to be forgotten an hour after `prepare`. Keeping every guest until `release` would leak those that end while the gateway is down. The gateway now looks through `/proc` before it forgets one.
