# A gateway's clean restart

**The problem.** It stalled QEMU for over 1.55 s, although the process was back in 50 ms. Four waits lay behind each other.

| Wait | Now |
|---|---|
| A new run holds writes for 1.55 s, [until the last run's have expired](writes-expire.md). | The last run says how long they live. After a drain that is no time, unless it has just sent a write twice, or had itself just started after a crash. |
| QEMU tries to reconnect at once, finds nobody, and sleeps for a second. | The listening sockets stay open, so that attempt waits in their backlog. |
| Each handshake in the first 0.5 s waited for the directory to *change*. Nobody had expected this one, and it left 0.64 to 0.78 s. | It waits only for the manager's first answer. |
| A gateway that stopped gave hosts 0.1 s to read their replies. | It goes on once every Unix socket shows that they have. |

## Where the record of a drain lives
| Option | |
|---|---|
| A file in the folder | A restored or copied folder brings it back after a later run has crashed. It would need the boot's id, a deadline and a durable deletion, and would keep no socket open. |
| The nodes remember that a run has ended | It needs a new entry in every shard's log, and a round trip to each before the first write. |
| systemd's store of descriptors | It is the usual way, but does nothing for a lab or a container, so there would be two mechanisms. |
| The process executes its successor | That helps only a new kind of restart, and not a stop and a start. |
| Hand over the connections too | The kernel's client would survive. But each has TLS keys, a grant's path and unread requests. |
| **One message, which a small process holds for 2 s and gives away once** | Nothing is stored, so nothing can be stale. It travels with the sockets, and counts only if they are still the ones that hosts reach. So no other run can have served them in between. |

The message is left only once version 20 is in force, because 0.4.1 could not bind a socket that is still held. Its cost is that a host which connects within 2 s of a final stop waits for its refusal.

The simulator seals every other run of a gateway at the moment when it is killed, with whatever is in flight, and gives the result to the next. That is harsher than a drain.

## Results
`scripts/bench-restart /dev/shm 4 4` stops and starts a gateway with the lab's commands, under four `qemu-io`. With a release build on a quiet machine, the longest write of each restart took **245, 244, 233 and 128 ms,** and none failed.
The four waits were not timed one by one. With the dev profile on a busy machine, 300 connections under load waited for 0.7 to 1.0 s.

A lab took the open socket for a gateway that had started, and so missed that the next one failed. It now asks the socket which process listens.

A restart still takes 0.5 s more while no manager answers. NVMe's port is not handed over. The unit's `KillMode=process` has not been tried under systemd.
