# Guests come back by themselves

## The problem
In a buyer's trial, a guest that a cut had paused was still paused 20 s after the heal, while `status` said `OK`. After a power cut, libvirt's one attempt at each autostart failed in 7 s, and the nodes came after 30 s. And QEMU answered `block_resize` with "Cannot grow NBD nodes".

## Who acts
| Option | Verdict |
|---|---|
| The gateway calls libvirt | No. Whoever may call libvirt is as good as root, and the gateway listens on the network. |
| The manager | No. It opens no connections, and guests must come back without it. |
| A timer that runs `virsh resume` | No. It would wake a replaced guest, which has its successor's network address, and a member of a cluster that has gone on without it. |
| A keeper on each hypervisor, which asks its gateway | Taken. It has no capabilities, and the gateway's unit starts it. |

## When a resumption is safe
The gateway asks each disk's log two things. A trial of a claim shows that the volume takes writes from here, and whether it is shared. Then the gateway shows the guest's own grant.

| Instead of showing the grant | Why not |
|---|---|
| Resume, and see whether it pauses again | The guest runs for that moment, and on for as long as it needs only its other disks. |
| A trial of a handover with the guest's memory | It passes a guest whose host was detached and attached again, since its place in the seat is still there. |

A guest that has not yet made its claims would make them with its first request, hours later, and fence its successor. So it gets the trial of an unattended start instead.

In one run on a busy machine, 20 guests with three disks each were all listed 6.4 s after a cut, and all ran again 1.2 s after the heal.

## A start at boot
libvirt holds a guest's lock while a hook runs, and starts its guests one after another.

| Option | Verdict |
|---|---|
| The gateway is ready only once its volumes serve | No. One dead group would keep libvirt and all other guests down. |
| The hook waits without end | No. It stops `virsh list`, and a start that has waited out a cut would then fence the guest at the other site. |
| The keeper starts whatever is `shut off (failed)` | No. A failed restore leaves `shut off (saved)`, which an operator's save leaves too. |
| The hook waits 60 s for a start by hand. It puts a start at boot off after 2 s, with a note for the keeper. | Taken. |

A start at boot also yields to the guest's former self, which a start by hand fences. No kind of claim could say that: `Start` displaces the same guest at once, and under another identity the former self's lock outlasts its lost machine.
So there is `ClaimKind::Unattended`. It is only tried, and the claim that follows is an ordinary one. Two hypervisors that start one guest in the same second therefore end with one fenced, as before.

The keeper's unit was run once by hand under systemd with a real libvirt, in an emulated machine. Its `virsh` works in the sandbox, and a shutdown stopped libvirt, the keeper, the gateway and the witness in that order.

## Growth
NBD gives a size only in the handshake, so QEMU has to connect anew.

| Option | Verdict |
|---|---|
| `volume grow` closes the volume's connections | No. The kernel's client does not survive that, and libvirt before 9.2 cannot give QEMU a delay to reconnect in, so the guest gets errors. An idle disk would not reconnect at all. |
| The same, and `virsh suspend` and `resume` send the flush that makes it reconnect | No. Without the delay it takes up to three requests, and the guest runs between them. |
| Suspend, close that guest's idle connection, read through QEMU's monitor until it is back, resize, resume | Taken. It works with any error policy. libvirt notes the use of the monitor as a taint. |

## Moving a running guest in
QEMU's mirror copied a file of random data to a volume over a link of 400 Mb/s and 1.5 ms, while one client of another group wrote 8 KiB at a time. These are single runs of 4 s on a busy machine, so they are only leads.

| The copy | Its rate | The client's p50 | p99 |
|---|---|---|---|
| None | | 2.9 ms | 6.3 ms |
| Unlimited | 33.5 MiB/s | 4.3 ms | 12.3 ms |
| 1 MiB in flight | 31.3 MiB/s | 5.3 ms | 12.0 ms |
| 128 KiB in flight | 17.1 MiB/s | 4.2 ms | 9.8 ms |
| Limited to a third of the link | 17.9 MiB/s | 3.0 ms | 7.0 ms |
| That, and 1 MiB in flight | 15.9 MiB/s | 3.1 ms | 10.0 ms |

We guessed that a small buffer would make the copy yield. It adds nothing, since large writes already wait for a window of their own, which small ones overtake. So the procedure is `virsh blockcopy --bandwidth`, and needs no code.
