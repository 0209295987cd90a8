# Commands whose outcome was unknown

## The problem
A rollback was sent to a paused manager. Its caller was told that the outcome was unknown, and a host wrote. The manager woke, and rolled that write back.
0.4.1 asked the kernel whether the caller had hung up, which fails if the network loses the close, or if the pause comes just after that question. Nor could anybody ask what had become of a command.

## Options for the rollback
| Option | Why not, or what it costs |
|---|---|
| A deadline | It bounds when a command begins, but an order can then wait in a paused manager or a node's connection for any time. |
| Drop it if a writer has *begun* since a date | A guest that kept its connection still loses what it wrote after the failure. |
| Drop it if anything has been written since a date | Exact, but no group with a running guest could be rolled back, and that works today. |
| End all tokens first, and date afterwards | A late first half stops guests, and a rollback that is given up would end tokens. |
| Confirm between `Prepare` and `Commit` | Exact, but a shard would have to abort on a timer, which changes who decides. Volumes give errors meanwhile. |
| **Pause writes, date, and drop it if anything has been written since** | Chosen. It costs one more commit and request, and writers wait for up to 2 s if no order follows. |

The date is a sequencer's volatile memory of where its log ended, and the next write or view ends it. So no rule of the log changes, and nothing is stored. A date that is lost only has the caller ask again, which it can do only while it is there.
A sequencer follows only a pause that is newer than its view. Otherwise a dead manager would leave one behind that delays every failover.
The simulator's operator sends a fifth of its rollbacks 1.5 to 3 s late, and the planted bug `KeepDateAfterWrite` shows that its checker notices.

A caller that sends no date is dated as its request is read, and only once. A second date could be taken after it has gone.

## Every other command
A caller takes a ticket, which is good for 5 s on the manager's monotonic clock and for that run of the manager only. A caller that gets no answer waits until the ticket has lapsed, so the command cannot begin after the error.
A command that is slow to reach its first change is sent again with a ticket of twice the life.
A deletion whose commit ends after its ticket is taken back by a second commit, before any node hears of it, since a commit is where a manager most likely stalls.

A deletion has no date. A pause would stall the group's other guests, and a log keeps no position of each volume's last write. So a deletion that has been committed in time, and is then held up on its way to the nodes, still happens. `settle` shows it as pending.
It keeps its volume, even if it was to be a purge: see [pairs-of-operations](pairs-of-operations.md).

## Settling with bounded records
The id holds the manager's run, a serial, and how far the catalog's history had got. A command is in the catalog from its first commit, so a later manager that finds no record after that point knows that it is void, once it has shown by a commit of its own that its predecessor can write no more.
Nothing is stored for a void command. If the trail has dropped changes since that point, or ends before it, the answer is "unknown".

A promotion needs no catalog, and must work without one. It waits 2 s to be recorded. If that fails, its ticket lapses, and the next ones promise no record.
