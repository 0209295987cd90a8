# Fencing writers in the log

This is the design of 0.3. [Grants](grants.md) have replaced its sessions and takeovers.

## The problem
Two reproductions lost an acknowledged write on 0.2. In one, a hypervisor froze with a write in its gateway's socket, the volume was
detached, and the guest rewrote the block from the other site. The old write landed 20 s later. In the other, a host left a write at a
gateway that was cut off, moved to another and rewrote the block, and the old write landed when the cut healed.

A write's [expiry](writes-expire.md) starts only when a gateway sends it, and detaching was a flag in the gateway. Any defence that
lives in the gateway, or counts time, fails when the gateway is the thing that is frozen.

## The design
Each write carries a fencing token: the epoch of its attachment, and either its session or the access epoch in which it connected.
Every member checks the token when it applies the write (`protocol/src/fence/`), and the lead answers with that verdict. The state is part
of the log, so checkpoints and the resync's handover carry it with no code of their own.

A token takes 3 bytes, or 9 with an attachment, and up to 4 more with a session. The check is one lookup in a map that is empty
for a shard with no fences, and for an exclusive volume a scan of its sessions, which are usually one or two. It has not been timed.

A refusal is permanent. So the gateway passes it on at once, where other errors wait 1.5 s for the write to expire.

### One policy, merged in both directions
Revocations, the access mode, the count of `volume unfence` and the latest takeover form a `FencePolicy`, in which every field only
moves forwards. The sequencer merges the layout's policy into the log before it numbers any write, and the other members pass it theirs, since the site
whose host is to be detached may be the one that the manager cannot reach. The manager merges what nodes
report into the catalog. That one rule covers commands, old catalogs and promotions. A copy also merges the policies of all the
layouts that it is sent, since a catalog that has been restored may send one without any just before that copy is promoted.

| How to store revocations | Size | With an old catalog |
|---|---|---|
| The set of revoked epochs | Grows with every detachment | Cannot revoke an epoch that the catalog has forgotten |
| A floor for each host | One for each host ever attached, and each write names its host | Works |
| **A bound, and the live epochs below it** | One for each live attachment | Works, and also revokes the forgotten epochs of other hosts, whom gateways have shut out anyway |

Epochs are at least the time of day, only so that an old catalog seldom hands out one that is revoked. If it does, the manager drops
that attachment when a node reports, and the next one is above the bound.

### Sessions
| Option | Why not, or why |
|---|---|
| Order connections by their first write | An old connection's first write, held up in a socket, looks newest. |
| Order them by the gateways' clocks | P10 may depend on no clock. |
| Name a session by its log index | The index is used again after a promotion. |
| **Open a session in the log before the handshake completes, under a name that the gateway chooses** | It costs a round trip for each connection, and none can be made while the group is unavailable. |

Shared volumes open no session, so they connect as before. A session that is not in the table may not write, which makes dropping one
always safe.

The first plan was that a write through the current writer's gateway never fences anybody, so that a writer that reconnects spares the
destination of its migration. That left a hole. A host that last wrote through A starts on B, has its first write held up, and goes
back to A: the write from B would take over. The second plan spared only a *standby*, a session that was open at the same time as one of the writer's, and
always fenced every session of the last writer's gateway. A review broke both halves in a lab. The hole was still there if the host had left its first
connection open. And a guest that had not yet written at A could not migrate to B if B had written last, because its next write fenced the destination.

Now there is one rule: **a write fences the sessions of other gateways that are no newer than its own.** A source that has lost its connection
keeps its rank, and so spares its destination. One that closes its connection itself and makes another fences the destination. The log cannot tell
that from the host that went back, and a failed migration costs less than a lost write.

A client that reconnects after its gateway has restarted takes the place and the rank of one lost session. With a fresh rank it would escape
a takeover by a connection made between its two. Taking over all the lost sessions at once would let any client without a certificate
erase the traces of the others.

A promoted log enters the sessions that a missed takeover spared as lost. Otherwise a guest that was started on the survivor after the split
would look new when its gateway came back, and take its disk from the guest that had replaced it.

Connections from before a volume became exclusive have no place in the log's order, and giving them one afterwards would make a frozen
gateway's look newest. They count as equally old, and the first to write wins. Their gateway registers them when it hears of the change,
so that the log notices if they are lost.

### Numbering takeovers
Takeovers were first numbered by counting them. The simulator then found a fenced write that was acknowledged, in two seeds of a long run. A copy that
is cut off may have a write in its uncommitted tail that takes over. If that copy is promoted, it commits the write and gives the takeover the number
that the survivor gave to another. It then ignored the survivor's takeover in its layout.

| Option | Why not, or why |
|---|---|
| Let the layout win a tie | A tail can hold several takeovers. |
| Always repeat the layout's takeover at a promotion | The tail may hold a later takeover that was acknowledged, which this would undo. |
| **Number them by view, and then by count** | A survivor goes on in a later view than any in the tail that it left behind. |

That was [not yet enough](bugs/new-late-takeover.md), so takeovers are now ordered by the number of promotions first.

### For NVMe
A controller is a session whose host is its NQN, and a reservation is one more field of the policy that `Fences::check` consults. Paths
need one further rule, that a write through another controller of the *same* host takes over from that host's other sessions, on shared
volumes too. The table has what that needs. None of it is built.

## The waits that stay
Since this was written, [stamps](bugs/L7-closed-connection.md) have come to protect shared volumes too, and [the writer is a client](bugs/L8-same-gateway.md) and not a gateway.

None could go, because shared volumes keep all their protection, and so do connections through one gateway, which share the writer's role.

| Wait | What still needs it |
|---|---|
| A first write waits for older connections' sockets (`Elder`) and for their writes in the gateway (orphans) | A host that reconnects to the same gateway. No takeover happens there, on either kind of volume. |
| A gateway that was paused sends no write for 0.25 s | A host that moves to another gateway on a shared volume. |
| A gateway that starts sends no write for 1.5 s | Shared volumes, and the log's record of repeats, which assumes that two runs of a gateway never interleave. |
| Expiry | A write that failed must not land on a later one of the same connection. |

To skip the second and third for exclusive volumes alone would add a case, and save a wait that occurs once for each pause or start.

## How it is checked
The simulator gives three stormy seeds in ten a volume whose hosts connect, move, are detached and go on writing by their old connections.
Its checker works out who must be fenced from the order of requests and answers, and also that nobody else is. It catches each of the ten planted
bugs. The rule that the layout's fences are numbered before any write has none. It matters only for a write that a
far lead forwards, and a shard that has just been promoted has no far lead. Registering, and going back to shared access, have only unit and end-to-end tests.
