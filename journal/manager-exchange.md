# One exchange between each role and the manager

**Problem.** The manager needs the status of up to 12,000 groups from each node, and each node needs
its layouts. The path between them may be cut silently, and may deliver a request long after it was
sent. `wait in-sync` is what tests and operators call straight after a fault, so it must not be
fooled by a report from before the fault.

**Options.**
- *Post everything, twice a second, as JSON.* One node's status for 12,000 groups measured 7.3 MB as
  JSON and 0.8 MB as postcard. Either is too much to repeat when nothing changes.
- *A posting loop and a separate long poll for orders.* Reasoned only: two threads and connections
  for each role, and the manager has no way to ask for a report now.
- *One long poll that carries changes both ways* (chosen). The manager holds the reply for 400 ms,
  for 10 ms while a command waits, and not at all when it has orders.

**Freshness.** The time of arrival says nothing about when a report was gathered. So each reply
carries a stamp from the manager's own clock, and the next report echoes it: the report is newer
than the stamp, whatever the network did. Stamps also order reports, so a late one is dropped, and
no sequence numbers are needed.

Reports gathered after `wait in-sync` began are still not enough. A copy that has just been cut off
goes on serving until its lease ends, and says so. The wait therefore counts only reports gathered
a whole lease after it began, and takes 1.2 s on a healthy system.

**Measured**, with make-believe roles speaking through the real clients, an `opt-level = 2` build
and a busy machine; single runs:

| | |
|---|---|
| `volume create`, one group, whole command | 11 ms |
| `volume import`, 12,000 volumes in 12,000 groups | 2.1 s |
| `status --json`, 12,000 groups, 5 MB | 0.16 s |
| `volume create` beside 12,000 groups | 0.47 s |
| Idle at 12,000 groups: the manager | under 1% of a core |
| Idle at 12,000 groups: two nodes and a witness together | 16% of a core |

**What is left.** The last row is the cost of building and comparing the whole status every 400 ms,
since a role offers only snapshots. Little crosses the network, but the snapshot is taken on the
protocol's thread. If that shows in the write p99, the node should say which groups changed; the
wire format would stay as it is.
