# A write carries its own expiry

## The problem
A write that got an error must never land on top of one issued after that error. The first design has a
request name its view, has a restarted gateway fence its old self, and gives an error only after the view's
leases have run out.

Working through a cut between one gateway and its node showed a gap. The view goes on, since the members
still hear each other, and the gateway cannot reach anyone to ask for a new one. It must answer within ten
seconds all the same. Its write may be sitting in a socket, to be delivered after the heal, in a view that
is still open.

## Options (reasoned, not built)
- **End the view when a gateway goes silent.** One sick hypervisor would stall every host of its shards.
- **A lease for each gateway, and a fence in the log.** It needs a durable count of each gateway's runs,
  and so an answer for a gateway with an old or empty disk.
- **An expiry on the receiver's clock (chosen).** Heartbeats already carry clock readings. The gateway adds
  1.5 s to the last one that it saw, and the far lead translates what is left to the sequencer's clock. It
  relies on clock rates only, as leases do.

A gateway gives an error only when its last copy of the write has expired, and a starting gateway waits the
same 1.5 s before it writes. So gateways keep no durable state, there is no fencing, and a request may be
sent again in any view.

## What it costs
- Six or seven bytes on each write.
- A restarted gateway holds writes for 1.55 s.
- A write that waits 1.5 s in a queue is turned back and sent again. Under overload that would waste the
  link, so the windows shrink when answers take over 150 ms.

The simulator catches a sequencer that ignores the expiry (`Bug::IgnoreExpiry`).

## What it missed: a gateway that is paused
A write gets its expiry when the gateway sends it, so one that lay in a socket looks fresh however old it is. A host left writes
with a stopped gateway, closed, wrote the same blocks through the other site's, and the first was then woken (`late_writes.rs`):

| What the host left | Old data on top of new |
|---|---|
| One write | 0 of 1 run. The close is seen first. |
| A full socket, with the close stuck behind it | 1 of 13 runs: a race between reading the socket and reconnecting to the node |
| One write and a goodbye | 1 of 1 run. A goodbye asks for what came before it to be finished. |

The options, of which only the last was built:
- **Close every connection after a pause**, or fail its first writes. Every host would pay, and the kernel's client with its file system.
- **Have each new connection wait out the expiry.** That is 1.5 s for every migration and every copy, and no help against a longer pause.
- **Have the client prove that it is there**, by sending the first bytes of a reply early. It would also catch what a cut had held up in the
  host's kernel, but only if it were done for writes after every silence, which costs them a round trip.
- **Hold writes for 0.25 s after a pause of over 0.8 s, and meanwhile drop what departed hosts have left (chosen).** It costs a request nothing.

A connection's first write now also waits for its host's writes that are under way, in case an older connection is dead and its close was lost.
[docs/promises.md](../docs/dev/fencing.md#writes-that-a-host-has-given-up-on) lists what remains.
