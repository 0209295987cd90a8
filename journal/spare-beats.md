# Spare beats

## The problem
At the peak on separate machines some pairs of nodes lost their leases, and their groups split and healed. We suspected
that a busy node was late with its beats. But in later runs no turn of a node's loop took more than 153 ms. Where a lease was
lost, the kernel showed TCP waiting to resend, or round trips of 0.7 s. The tunnels lose packets under load.

Beats are a thin stream, so only a timer repairs a loss: after 0.2 s, and after 0.4 s more if that is lost too. With the
wait for the next beat, two losses in a row use up a lease of 0.8 s.

## Options
- **A longer lease.** Every failover would pay for it. Not built.
- **TCP's linear timeouts, or a lower least timeout.** The first gains one more try, and the second needs a very recent kernel. Not measured.
- **Beats over UDP.** They would need keys and a port of their own. Not built.
- **While echoes are late, send each beat on the data lane too (chosen).** That is a second stream, which is usually busy
  enough to repair its losses at once. It costs nothing until an echo is 0.25 s old. A beat older than one already heard is ignored.

Three nodes a site with two copies, 300 writes a second, in a network namespace that loses packets at random. Connections
closed for a lost lease:

| Loss | Without | With |
|---|---|---|
| 2%, for 90 s | 0 | 0 |
| 5%, for 90 s | 20, 18, 8 | 0, 0, 0 |
| 10%, for 60 s | 59 | 0 |

## What remains
A path that carries nothing on either lane for 0.8 s is a cut, whatever the reason. With spares, two pairs of nodes and
one gateway still lost a lease in a series of nine runs on separate machines, one pair while only the floor's traffic was
flowing. In a later series on other machines none did, but nor did the old code in its two runs there.

A probe later showed that this network holds packets up rather than losing them. See [blips](blips.md).
