# How a gateway knows a process, and how a hypervisor claims

**Problem.** A guest that is restarted elsewhere has the same settings as the one that it replaces, so no name in those settings tells them apart. On a Unix socket the kernel does. The gateway must
remember each process's grant for as long as the process lives, through its own restarts, or a fenced QEMU would reconnect as a new one.

## Naming the process
| Option | Verdict |
|---|---|
| The id and the start time from `/proc`, with `SO_PEERPIDFD` to show that the id has not been reused | Taken. It is one mechanism on every kernel, and it gives an age. |
| The inode of the pidfd | It needs Linux 6.9, and says nothing of age. So after a loss of the records, `/proc` would be needed anyway. |
| Serve a hidden process as anonymous | Its guest would be unprotected, and nobody would know. It is refused. |

The cost is that the gateway's unit no longer has `ProtectProc=invisible`, and that a gateway in its own PID namespace serves only claimed names on its socket.

## Keeping the records
One file beside the socket has a line for each record. With a file for each, the loss of one would go unnoticed. Rewriting one file for each change would be quadratic in a boot storm.
The gateway's own folder was rejected: it may be restored or emptied, and hosts are served while its disk fails.

A missing file is normal after a boot, and a loss otherwise. The file `last-boot` in the gateway's folder tells which. If both are lost in one boot, the gateway takes itself for newly installed, and a fenced process
gets a new grant. Refusing all older processes at a first start would close that, but no running guest could then be given a disk after an installation.

## Claiming
A claim is a private option of the NBD handshake, so it has the address, the TLS and the attachments of NBD. A second listener would have needed all three again. A magic export name would have let
`qemu-img info` fence a guest.

libvirt runs `prepare` at a migration's destination too, where a claim would fence the source. The hook keeps no state for that: `migrate` runs first and writes grants into the XML, and `prepare` skips a disk that has one.
So a migrated guest uses a claimed name until its next cold start.

**Tried with libvirt 9.0 and QEMU 7.2**, as two hypervisors in namespaces, with a raw and a qcow2 disk that were written through the monitor. A start, migrations both ways, and a managed save before and after a migration all worked.
`--persistent` kept the plain names in the definition. A second start fenced the first guest on both disks before it wrote. The tests call the packaged hook in that order, without libvirt. The rule for AppArmor has not been run.

**What is left.** A process is not a guest. If a fenced guest is migrated, or its saved memory is restored, the new process gets a new grant and the old caches. Nothing in NBD links it to its source.
