# The whole gateway is a state machine

**Problem.** In 0.3 only the routing of requests was in `protocol`. Admission, sessions, stamps, checks of hosts and sizes were futures in the daemon, and three options (`with_host_checks`, `with_acknowledged`, `with_cuts`)
turned on what the simulator left off. So the simulator did not run the gateway that shipped, and the largest family of known losses lay in the part that it left out. Grants would have been one more mechanism there.

**Options.**

| | For | Against |
|---|---|---|
| Add grants to the daemon's futures | The least change. | Nothing new is simulated, and a second protocol or a plain event loop needs a copy. |
| One machine for hosts and nodes | No inputs between two halves. | Every test of the nodes needs handshakes and stamps. |
| `Hosts` in front of the old machine, which is now `Router`. **Chosen.** | The routing is unchanged, and is still a bare client for the nodes' tests. `Hosts` is tested against a real log with no network. | A request passes through one more queue, which keeps its capacity. |

**The interface** (`gateway/interface.rs`). A request is announced, admitted and then sent, because [its payload must stay in its socket](gateway-budget.md) until there is room. The driver asks whether it was admitted at once, so the usual request costs no turn of the loop.
The driver does only what needs the system: it checks that a host is there, and keeps a process's record.

**A request that waits costs no more.** Each held write had a task that polled for its turn to check the host. A connection now has one check under way, which serves all its writes.
Admission looked at every waiting connection in every turn. It now looks once at each flow that has a queue, and at the waiters only once a tick. The router still keeps a shard's parts in B-trees, and scans them for timeouts.

**Grants.** A grant's paths are opened and left one at a time. Otherwise a handshake that its host had given up could reach the log last, and end the path that the host uses. The first draft ordered all of a volume's changes so,
which would have made many new processes wait for each other's round trips. A process's first use is recorded before it is served, because a restart of the gateway would otherwise forget that it has read old data.

**A clean stop** tells the log which processes on shared volumes have read all their replies, and waits up to 1 s for that. The first version did not, so after a plain restart a guest that set a lock word back to an earlier value
was taken to repeat its write, and got an error. Over TCP nothing shows that a reply was read, so there the doubt stays.

**The simulator** has a stand-in for the NBD server (`world/server.rs`). Half of its ordinary connections are processes and half anonymous, and a gateway keeps its folder at half of its restarts.
On one volume guests start twice, are replaced while they go on writing, migrate, reconnect and are detached. The check of P10 uses only the order of requests and answers. It also requires that no guest reads data older than its own
acknowledged write after a promotion, and that a new guest can write after the storm.

Every planted bug is still caught. Those of grants took these numbers of seeds: `SpareFormerWriter`, `OutlivePromotion` and `ReadUnchecked` at most 6, `KeepOldPath` 35, `AnonymousBypass` 93, `ReviveAttachment` 1,055 and `TakeAfterStaleRead` 1,498.

Its first runs found [a stall that 0.3 had too](bugs/new-requests-wait-at-a-closed-route.md). Two other failures were wrong guesses in the simulator: a host that sent a write before its handshake had ended, and an answer that was credited to the node of an earlier save.

It does not simulate the limit of six checks between two replies, `volume release`, a volume that becomes shared, or a repeated write. The tests in `gateway/hosts/tests/` and the log's model have those.

**Cost.** A process's handshake is one entry in the log. Its first use costs a round trip and a record, and a connection's first write one more entry. Later requests cost nothing more.
A gateway logs nothing until the writes of its last run have expired, so a process's handshake waits for that after a restart, as its writes always did.
