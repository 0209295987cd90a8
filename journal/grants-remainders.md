# The losses that grants left, with fewer than three faults

Six listed losses needed no anonymous client, no false word and only one or two faults. Four are now narrower. For the other two nothing was built but a test, and the reasons are below.

## A stray writer beside an idle guest: ended under the hook
The log sees the same from `qemu-io` as from a migration's destination or a frozen guest's successor, and those must need no command.

| Option | Why not |
|---|---|
| A writer that has read nothing waits until the holder leaves | A migration whose source is left paused would never go on. |
| No process takes over from a claimed grant | After one `twinsite claim` by hand, migrations would fail. And the hook's cold start uses the plain name. |
| A claim may ask for a lock. **Chosen.** | Under the hook every rightful successor comes with a claim, so there the guess is not needed. Without the hook the loss stays. |

The lock belongs to the holder, so it ends with that guest, and tools can write once that has shut down. A process that is refused has first waited 1 s, so a migration to a host without the hook goes on if its source leaves by then.
It costs one flag in the log, and nothing for a write. libvirt itself was not run: the tests call the packaged hook.

At first "connected" was a property of the path that writes. That gave two faults: a name that was shown again had no lock until it wrote, and a guest whose name a tool had shown kept its lock for ever.
It is now a property of the grant. A grant belongs to one gateway, which counts its connections and says in `Leave` whether any is left. The log keeps the newest path, so that a late `Leave` does not undo a later `Show`.
`Leave` at first ended all older paths. But a restarted gateway has not counted an idle guest, so a tool that came and went unlocked it. It now names the oldest path that the gateway has counted.
A set of open paths in the log would have done too, but needs a bound, and never empties after a gateway has died. The model has three scenarios with locks.

## Migrating a fenced guest: ended once it has been refused
The destination cannot learn which process it came from. But QEMU flushes its disks when it stops a guest, and does not complete a migration or a save if that fails. So a connection whose request has been fenced now fails its flushes,
until a write succeeds. `a_guest_that_has_been_fenced_cannot_be_migrated_or_saved` shows that with QEMU. A guest that has not tried to write since it was replaced has nothing to flush, and memory that was saved earlier is out of the gateway's sight.

## Repeats beyond 128 parts or 16 grants: narrowed
The log now keeps 128 requests of each grant, where it kept 128 parts, for 256 grants, and 4,096 parts in all. That covers QEMU's 16 requests at their largest size, or for every grant at 256 KiB.
The longest search is twice as long as it was, which was not measured.

No bound ends it. A host may leave any number of replies unread, and the gateway cannot see that over TCP. To refuse what might have been forgotten would fail a write after every reconnection of a busy guest, and would
still miss the others that QEMU sends again with it.

## An aborted migration: it stays for an idle source
Up to the destination's first write, the log has the same entries whether the source's last write came before the switch or after it was resumed. `known_issue_the_destination_of_an_aborted_migration_takes_over` is that history.

- A handover now waits up to 1 s for a source that has a lock, and is refused if that writes, as a process is. Before, libvirt's hook made this loss wider than it was without. The cost is that a migrated guest's first write waits until libvirt has ended the source, to the next 50 ms. That was not measured with libvirt.
- Without a lock a handover does not wait. It is then the operator's own word, and the only way to replace a busy guest at the moment of its successor's first write.
- libvirt calls no hook at the source when it is resumed, so the hook cannot end the handover.
- The operator can, with a second `claim --handover`. That had been so, and is now tested and documented.

## A shared volume without seats: it stays
A second process may be a successor or another member of the cluster, and only the seat says which.

- To refuse writers without a seat would stop every volume from 0.3, and the plain name must work.
- The gateway could take QEMU's `-uuid` from `/proc` for a seat. Guests that were copied with one id would then fence each other, 0.3's among them, and a volume's 65th guest would be refused. It is also the guessing that grants replaced. It was not built.
- The hook knows the guest, but cannot change the export's name at a start.

## Guests behind one proxy: it stays
`qemu-storage-daemon` sends all its guests' requests by one connection, so nothing that reaches the gateway tells them apart. A proxy with a connection for each looks the same as `nbdcopy` or the kernel's client,
whose connections must all write. Such guests are in effect anonymous, and a claimed name passes through a proxy.
