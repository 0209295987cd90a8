# When a gateway's path has lapsed

## The problem
A shared volume's member must stay out if its site was cut off and another member has written since. It may go on if only its site's node failed. The log knows that the site dropped out, and only the gateway knows which it was.

The gateway counted a **lapse** when it reached no replica. That rested on two guesses, and `tests/histories/brief_splits.rs` showed both wrong before the change.

- It kept up its heartbeats only once a write of its own had been told that the volume was shared. Otherwise its connection across the link was quiet, and outlasted a brief cut.
- A route that was *about to open* counted as reached. The near node says that for the first 1.8 s of a cut.

With cuts of 1.1 to 2.5 s, at three phases each, the member wrote on after 7 of the 9 cuts of up to 1.3 s.

## Options
| Option | Verdict |
|---|---|
| The gateway attends every shard that has a host. | It would bring back the heartbeats of [5,000 idle pairs](quiet-connections.md). |
| The handshake says whether the volume is shared. | A volume can become shared while its holder is idle. |
| **The replicas attend the gateways that watch a shard with a shared volume.** | Chosen. Their log has the fact, either end can attend, and no message changes. |
| A new route continues the path once it has lasted two leases beside an open one. | That is another guess about time, and shuts out a member whose node dies just after the gateway's start. |
| **A new route continues the path unless it is the first to say that the gateway's site has dropped out.** | Chosen. Every route already names the absence. A gateway that was not cut off hears of it over a connection that it had all along. |

A quiet connection can still hide a cut, but only while the shard has no shared volume, and so no member.
