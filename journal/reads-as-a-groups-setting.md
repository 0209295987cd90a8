# Local reads as a group's setting

**The problem.** A checked read takes a round trip, so a query that reads one block after another is five times slower than with local reads.
Those were a gateway's setting, which took a restart and applied to every group. [contended-writes](contended-writes.md) has the mechanism, and what it gives up.

| Option | |
|---|---|
| The gateway's directory carries the setting, as it does limits | Not built. A catalog that is restored would bring back `local` for a group that had since been set to `checked`. A gateway that cannot reach the manager would keep reading locally, and gateways are many. |
| The node tells each gateway with its route | Not built. It needs a new message, and the reads that are on their way still pass as local. |
| **The layout carries it, and the node decides** | Chosen. Once version 20 is in force every read has the gateway's clock, which costs it up to nine bytes. The node uses that only if its layout says `local`. |

So the setting has one owner. It follows the rule that the nodes outrank the catalog, and the command already waits until the nodes have a layout, and names those that it could not reach.
A gateway's own `local_reads` stays, since 0.4.1 has it.

Half the seeds of the simulator's sweep of local reads use the group's setting. All its other sweeps send the new request to groups that are `checked`, with clocks that stop.

In a lab with a round trip of 1.5 ms, one read at a time had a median of 2.16 ms, 0.19 after `--reads local`, and 2.06 after `--reads checked`. That was a development build on a busy machine.
