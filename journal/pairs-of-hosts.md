# Pairs: owners, restores, members and repeats

Somebody who had not written these features read their code, and then staged each against faults and against the others. The guests were QEMU 7.2 under two daemons of libvirt 9.0 with the packaged hook.
The members and the repeats were plain NBD clients with claimed names. Each case ran once on a saturated machine, and the cases that were mended ran again afterwards.

## The table
| Feature | Against | Result |
|---|---|---|
| A guest's lock | A copy of its XML while its gateway is killed, stopped or just restarted, after a migration, and in a split | Held |
| | A lost survivor and a promotion, a rollback, and a detachment | Held. The lock of a detached guest stays until it ends or is started elsewhere. |
| | An anonymous writer, while a plugged disk has not been written | **It wrote, and the guest was then refused.** Mended. |
| | The volume is made shared, and the guest is started again | **Its former self wrote on.** Mended. |
| | The volume is made `auto`, shared and `auto`, among migrations, a restart and a save | Held |
| | A lock from 0.4.1, after finalising, while its gateway is away | **A copy takes it.** Open. |
| A holder without the hook | A second start after its gateway's restart, migrations, and a lost site | Held |
| A migration | Both gateways crash, a split, a node's loss, sharing, and finalising, each between the destination's claims and the copying | Held |
| | The volume ceases to be shared at that moment | **The destination was locked out.** Mended. |
| | An abandoned destination wakes just as the hook has said that its source was shut down | **It wrote**, in one run of the suite's own test. The gateway had answered the hook before the log had the entry. Mended. |
| | A cut, or the loss of the source's gateway, just after it | Held |
| | A replaced or rolled back guest, or a member that was cut off | Held. For the first two it rests on QEMU's flush. |
| A restore | A gateway's crash, a split, a growth, a stop of everything, a tool's write, a rollback, and a save under 0.4.1 | Held |
| | An unwritten clone is renamed into the volume's place | **Stale memory ran.** Mended. |
| | A promotion gives up all the volume's writes | **Stale memory ran.** Mended. |
| | A release, and then a rollback | **Stale memory ran.** Mended. |
| | Saves at two machines, and the first has lost libvirt's log | **Stale memory ran.** Mended. |
| | The volume is made shared while the guest is saved | **It was refused.** Mended. |
| | The seat is empty, as on a shared volume from 0.4.1, or after an anonymous write | **`volume release`, which the error advises, did nothing.** Mended. |
| | The older of two saves at one machine | **Stale memory runs.** Open. |
| A member | Nodes killed, paused or cut from each other, maintenance, and both nodes down | No sound member was shut out. |
| | A split, and then a gateway's or a node's restart, a trim, changes of access, or a promotion | Held |
| | Its site has no copy in the group, it is cut off, and it connects anew | **It wrote.** Mended, unless it was idle or its gateway restarts. |
| 300 repeats | A resync and the other node's loss, a stop of everything, changes of access, and a loss of power | None landed. Nor did any of 40 across finalising. |
| A plain name over TCP | Finalising with a writer, a new manager or a frozen gateway, and then a restart with no manager, a wiped gateway, trims and zeroes | Held |
| A snapshot's id | A gateway's restart, a namesake, and no manager | Held |
| An upgrade from 0.4.1 | A running guest: the new hook on old gateways, migrations, a second start, a step back, and the upgrade again | Held. A guest has no seat on a shared volume until it is next started or migrated. |
| NBD under load | Three verifying jobs of fio, 128 deep, through finalising, a node's loss, a snapshot and changes of access | Held |
| | Six scenarios of `checks/check`, with 247,374 recorded requests, and three again after the fixes | No promise was broken. |

## What the restores had in common
The log guessed in three places. It took a volume that it had never written for one that could not differ. It took a seat's floor for the operator's word, although a release of an empty seat moves no floor, and a rollback leaves it alone.
And it relied on libvirt's log for where an image lies. A seat now stores when it was given up, and at which gateways it was saved.

## Two bounds of repeats
- **After two minutes and 1,024 writes.** A kept write now stays in doubt until it has been refused, since it refuses only its own bytes. The price is that the one error for a new write of the same bytes can come long after the crash.
  Outlines refuse any bytes, so their doubt still ends.
- **A volume that is made shared between two repeats.** Its sole writer now stays in doubt after a lost connection, and no longer only until its next write.

## What was left
- **The older of two saves.** The hook's `restore` could stamp the XML, which the next save would carry. But two runs that began with a boot would still look alike.
- **A lock from 0.4.1** learns its guest at a roll call. One could follow the entry that raises the log, but a gateway may hear that call before it hears of the version.
- **A member of a site that has no copy.** The log cannot date its cut. To shut it out whenever its gateway cannot vouch for it would stop sound members at every restart during maintenance.

## The tests that had been changed
The fault tests of fences, guests and repeats were compared with their former selves. Those of takeovers gained a claim or a kill, as the new rule demands, and new tests cover the refusal.
Two tests of backlogs now run only at version 19, since from 20 on a connected holder always wins. One test of an open bug had been deleted although the bug remains: a replaced guest that sends no flush can be migrated. It is back.
