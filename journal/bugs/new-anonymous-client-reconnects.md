# An anonymous client reconnects, and passes for a new one

**Found by** independent tests of grants, and a review of the known issues.

**How it showed.** QEMU used a plain name over TCP, and reconnected after its gateway had restarted. Meanwhile:

1. its host had been detached and attached again, and its old write landed;
2. its volume had been deleted by force and the name used again, and it wrote the new volume; or
3. its snapshot had been deleted and taken anew, and it read the new one.

**Cause.** NBD's handshake has nothing that outlives a connection. The gateway gets a name, an address and perhaps a certificate, and those name a host and not a program.

**What the gateway can tell** it refuses already. The old connection gets errors for good, and a host that is known by its certificate stays out for as long as it is detached.

**Open: the rest cannot be told.** In each pair of histories every process gets the same bytes at the same times, since a client that ends while it has no connection tells nobody.

| What happens first | The next handshake of that host must fail if | It must succeed if |
|---|---|---|
| A host falls silent with its gateway. It is detached, and later attached again. | It was frozen, and its guest reconnects. | It had crashed, and starts the guest again. That is how a site returns. |
| A volume is deleted under a client, its name is used again, and the gateway restarts. | The old client reconnects. | The old client was stopped after the restart, and this is the new volume's. |
| The same for a snapshot. | The old reader reconnects. | That reader has ended, and this is the next night's. |

**Designs that fail.**
- To record each host's open connections, and refuse that host once the name has changed its meaning. That shuts the right column out for good, and plain names over TCP must go on working.
  Release 0.3 did [much the same](L10-fenced-client-returns.md), and needed a command to let sound hosts in again.
- To refuse it for a time. QEMU reconnects only for a request, and the first error has paused its guest, so it may come back days later.
- To refuse it once. QEMU tries again.
- To find the process behind a connection over loopback. The kernel names only its user and its socket, and a gateway may not look into another user's processes.

**Relatives.** A frozen anonymous writer and its successor on another host do have different addresses. But so do two hosts that write one volume from both sites, which must go on.
Guests behind one proxy are one process, with connections like those of `nbdcopy`. Both need a claimed name.

**Tests**, expected to fail: `snapshot_reader_reconnects_to_a_namesake` and `frozen_host_writes_late` in `checks/known-issues`, and `write_outlives_its_detachment` and `reconnects_to_another_volume` in `checks/guests` with `GUESTS=anonymous`.
