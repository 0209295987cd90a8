# The gateway keeps a guest's claims

## The problem
The first runs under a real libvirt broke the hook in seven ways (G1 to G3, G6, G7, G9 and G11 in [bugs](bugs)). Most had two causes.
A grant was written into XML that libvirt saves and copies. And the claim of a start was tied to its guest only at that guest's first write.

## The rule
The hook announces the guest to its gateway. That claims all its disks, and those grants become the grants of the guest's process.
So the XML has plain names, a disk is locked once it is open, and two guests rank by their claims and not by when they connect.

| Option | Verdict |
|---|---|
| The next process to connect gets the claim | Only where the XML names no emulator and uuid. A backup that connects just then would get the lock, and shut the guest out. |
| The process with the guest's `-uuid` gets it | Taken. It also says which process is a guest, which disks that are plugged in need. |
| `migrate` leaves a short-lived note, and `prepare` claims a handover if there is one | Not enough. The hook gets the same calls for an offline migration and a start, a second apart, as for a live migration. So a QEMU that has no `-incoming` gets full claims before its first handshake ends. |
| Claims are made in one order | Not enough: one start can overtake the other between two disks. A start now checks its claims, and makes them all again if it has lost one. |
| `twinsite claim --lock` by hand does the same | No. It has no process to name, and its manual gives the lock to the next writer, so a reader may come first. |
| A disk that is plugged in is locked when it is opened | No. NBD does not say whether a client will write, and a read-only disk may be another guest's. |

## A guest that has not written since its migration
It is still the seat's heir, and the next handover needs that place. If the holder has left, the heir becomes the holder, but the floor stays.
The log cannot tell a source that has ended from one that is reconnecting, so whichever acts first decides: the source by returning, or the other by writing. That needs no new state.

## Upgrades
Starts use only entries that version 18 has. A gateway that may still go back has the hook write a migration's handovers into the XML, since the older release could not go on with a kept one. They are ignored at any later start.

## How it is checked
`log/fence/lives.rs` runs all histories of up to 8 steps of one guest's disk against the real log. `guests::libvirt` runs two real libvirtds.

## Cost
- A start takes two more entries for each disk but the last, and the gateway rewrites its file of records once for each disk. A write costs nothing more.
- The hook calls the gateway for guests that have no volume too. A frozen gateway delays their start by 2 s.
- The gateway looks in `/proc` four times a second for each process that may have a seat and has no connection.
