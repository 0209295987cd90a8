# A full listener evicts an old handshake

**Problem.** Each listener had a fixed number of places for connections that had yet to authenticate, and stopped accepting when
they were taken: 512 at the manager, 2,048 at a witness or a node, 32 for metrics, and 16,384 for all NBD connections together. On a lab,
1,100 idle sockets with no credential made `status` fail every time, and 4,200 at the witness kept restarted nodes from serving
for as long as the sockets were reopened. The manager's loopback listener had no bound at all, so it could be made to run out of files.

**Options.**
- *More places, or a shorter timeout.* The attacker only opens more sockets, and a short timeout
  [starves a busy machine](patience-for-handshakes.md).
- *A fixed limit for each address.* A relay or a NAT puts many honest callers behind one address, and an attacker on that
  address would still lock them out.
- *`TCP_DEFER_ACCEPT`.* One byte gets past it, and in NBD the server speaks first.
- *Always accept, and evict the oldest.* A flood that reconnects 20,000 times a second would turn over 2,048 places in 0.1 s,
  which is too short for a handshake on a long path.
- *Always accept, keep silent connections apart from those that have sent something, and evict the oldest connection of the
  address that has the most.* **Chosen.** Silent sockets never evict a handshake that is under way, and a flood from other addresses
  evicts only its own connections.

Only the last was built. One crate, `handshakes`, does it for every listener, with 2,048 places of each kind. A connection
leaves its place when TLS and the hello are complete, when it shows a token, or when it has chosen an NBD export.

**What it does not stop.** An attacker who sends bytes and reconnects fast, from the caller's own address or from more than two
thousand others, can evict a handshake before it ends, and the caller must try again. An attacker can also keep the thread that
signs handshakes busy. Both take a sustained flood, which is a matter for a firewall. A process needs a limit of some ten thousand
open files for the bounds to be reached before its files run out; it raises its soft limit to the hard one when it starts.
