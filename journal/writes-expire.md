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
