# No write without a grant

## The problem
A client that connects over TCP by a plain name is a new client at each reconnection, so nothing fences it. Six known losses came from that, and NBD offers no cure.
Two more came from processes that were older than their gateway's records, and so passed for new ones.

## Plain names over TCP
They are read-only unless the gateway has `anonymous_writes = true`.

| Question | Options | Taken |
|---|---|---|
| How does a lab allow it? | A key in its files would stop `lab start --binary` with 0.4.1, which refuses unknown keys, and a lab that 0.4.1 is running would lack it. `serve_unattached` is also used outside labs. | The default is on where `cuts_file` is set, which only a lab has. |
| How does the manager learn of a writer before version 20 is in force? | A field of the report cannot be sent yet. | A header of each call, which 0.4.1 ignores. |
| Which clients hold the upgrade up? | Only those that have written would miss a guest that is about to. Every gateway with a TCP port would stop upgrades that lose nobody. | Each open connection by a plain name. `anonymous_writes = false` says that they only read. |

An idle QEMU does not reconnect after its gateway's restart, so finalising cannot see it. It later finds a read-only export, and loses nothing.

## Processes that are older than the records
They may not use a plain name. Taken literally, that would keep every running guest from being moved in with `blockcopy` after a gateway is first installed.
So the rule applies if the gateway may have served them: its folder has a directory from 0.3 or names this boot, or its folder is empty and the manager has heard an earlier run.
A third local file was considered for that last case. It would only have added a fault to the row.
