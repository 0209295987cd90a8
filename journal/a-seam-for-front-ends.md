# A seam for front ends

## The problem
The gateway's state machine knows no host's protocol, but the daemon's backend did. It held NBD's `Table`, kept NBD's `Ticket` in each running request
and NBD's `Key` in each connection, and its inbox carried NBD's `Client`. NVMe/TCP has to share the lane's admission, routing, limits, grants and figures, and differs in three ways:

- One socket carries many volumes of one shard, so it moves to its lane before any of them is opened.
- A write's payload is asked for (R2T). The state machine took one announced request for each connection, so writes would have gone one by one, each with a round trip to the host.
- It has timers of its own, for keep-alives and payloads.

The next work on these files is for speed, so NBD's write path was to gain no allocation, copy or lock.

## Options for the daemon
| Option | For each request | Why not |
|---|---|---|
| One table of running requests, with an enum of tickets | Nothing | The backend would name every protocol, and a test could add none. |
| The same, with a boxed ticket | An allocation | |
| The same, with a number that the front end looks up | A fifth table | The gateway has too many already. |
| A backend that is generic over a pair of front ends | Nothing | The parameter spreads to the inbox, the reception and every task, and each pair needs an `Either` of everything. |
| A range of tags for each front end | Nothing | The state machine's `Series` is cheap only while tags rise, so two ranges would make every insertion a search and a move. |
| **A list of boxed front ends, each with its own table of running requests** | One virtual call for the answer | Chosen. |

Requests go the other way through `Intake<F>`, which is generic, so they are still inlined. Tags come from the lane's one counter. On a lane with one kind of host they are consecutive, as before.
On a mixed lane, a front end's table has gaps and is searched by halves. `Admitted` used to cost a lookup and a clone of an `Rc` in the backend, and now costs a lookup in NBD's own map.
These costs were counted in the code, and not measured.

A front end keeps its own timers, since `poll` has the lane's waker, as NBD's table always had. A deadline in the trait would have been a second way to do that.
`Inbox::spawn` runs any task on a lane, `Backend::connect` opens a volume there, and `with_front_end` hands the result over. That is all that a socket with many volumes needs.

## Options for many payloads at once
- **Several connections for each namespace** would need nothing in the state machine. But a connection is a path with a grant, and limits and fairness count connections.
- **A queue of announced requests** would let each be prepared, queued and admitted by itself. That rewrites `connection.rs`, and gains nothing, since they are admitted in order anyway.
- **Admit one at a time, and set the admitted ones aside.** This was chosen. `HostEvent::Fetching` keeps a request's permit and its place in the path's window under its future tag,
  and frees the connection for the next announcement. `Unfetched` gives them back. It is also the very moment at which a write's mark must be fixed.

The first test of it hung. Its scripted node refused a write with `NoSpace`, and the router holds that answer until the write has expired, which takes ticks that the scene does not have.

[serving-nvme](serving-nvme.md) has the front end that uses it.
