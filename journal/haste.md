# Haste for old backlogs, and runs

## The problem
Offered 400,000 writes a second where it carries 213,000, a deployment failed 29,000 to 65,000 writes, although all that its hosts had queued could be carried in a few seconds.
Flows with a backlog get equal rates. A flow with eight busy volumes then has eight times the wait of a flow with one, and fails while the other has seconds to spare. One overdue request also takes its connection's whole backlog with it.

With thousands of backlogs each answer frees room for one request, so every write pays alone for the visit to its group, at the gateway and at both nodes.

## The choice
| Option | |
|---|---|
| Oldest first | A light group would wait as long as the busiest, and get a backlog of its own. Not built. |
| Equal shares for connections | A host could multiply its group's share by opening more. Not built. |
| **A share that doubles with each second of age, from the third** (`gateway/haste.rs`) | Nothing changes until a queue is 3 s old, and at 7 s it has 32 shares. It applies to a flow's limit, and to its turn at a node's window. From the second second on, it would undo the equal shares of two ordinary floods. |
| Runs of 64 KiB at the window | [Tried before](a-convoy-at-the-pool.md#runs-at-the-window): a third less CPU time, but on a slow link a light group waited too long. |
| **Runs that are a fixed part of the window** | The window follows the path's rate, so a run takes about as long on any path, and a slow one has none. |
| Longer runs for every old queue | Beside 40 backlogs that were all old, a light group's p99 was 492 and 520 ms, where it is 276 with neither haste nor runs. |
| **Longer runs only for a queue that is older than the others** (`gateway/router/runs.rs`) | That p99 is 369 ms. |

## Results
In the simulator, a queue of 23 MiB beside five short ones gets 975 errors without haste, and none with it. It also fails with haste at admission alone, since the turns at the window then make the shares equal again.

On a quiet machine of 32 cores, `peak` on 12,000 volumes was offered 400,000 for 18 s. It failed 13,312 writes before and none afterwards, and carried 232,000 both times. Those are single runs.
When only 193,000 were carried, with [other changes](two-lanes-for-one.md), 27,631 failed. On one lane of a busy machine that was offered three times its limit, the errors fell only from 212,546 to 123,887, with the first form of haste. Whether those queues could have been carried in time was not worked out.

## A dozen backlogs
Beside twelve backlogs in one lane, light groups had a p99 of 15 to 22 ms in six seeds, where the aim is under 20. A trace showed each backlog at its part of the 2 MiB that the waiting flows may queue together.
That bound is there for the one or two busiest groups of a lane. More than eight that wait now share half of it, and with that half the same seeds have 11 to 13 ms.
