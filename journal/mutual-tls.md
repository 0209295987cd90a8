# Mutual TLS, on the machine's own thread

**Problem.** Anybody who could reach a port could claim to be a node, vote in an arbitration, or delete
a volume. The remedy lies on the path of every write, four times or more, so its cost counts.

**What a certificate says.** A role, a site and an id, as a URI such as `twinsite:node/a/3`. Every server's
certificate is valid for one made-up name, and the caller checks the role afterwards.
- *Host names*, the usual way, tie identity to addresses. The lab reaches one node by a different address
  for each caller, and a machine that moves would need a new certificate.
- *One shared secret* would let a gateway, which runs beside other people's virtual machines, claim a group.

**Where records are sealed.** On the thread that owns the sockets, at first with rustls's buffered interface and now [in place](records-in-place.md). Only
handshakes run elsewhere, so that hundreds of peers that reconnect at once do not keep the beats waiting.
A thread for encryption would add two wake-ups to each hop. Kernel TLS needs a module that not every host
has. Neither was built.

**Cost.** `crates/io/net/examples/connection_cost.rs` gives the CPU time of both ends together for one 4 KiB write on
one connection. It was run against the commit before TLS and after, alternately, on a machine that was
busy with other work.

| Writes to an acknowledgement | Plain (µs) | TLS (µs) |
|---|---|---|
| 1 | 7.1, 11.1, 7.1 | 10.1, 11.6, 10.0 |
| 8 | 1.4, 2.1, 1.5 | 3.1, 3.0, 3.0 |
| 64 | 0.8, 1.2, 0.9 | 3.8, 4.7, 3.3 |

So a hop costs 1 to 3.5 µs more. That is nothing beside a round trip of 1,500 µs, but in large batches it
is about four times the plain cost, or a core more for each hop at 400,000 writes a second. Batches of 64
are dearer than batches of 8, which was not expected and has not been explained.

**The provider** is ring, with TLS 1.3 only and AES-128-GCM first. `rcgen` uses ring already, and it needs
only a C compiler. The price is that there is no post-quantum key exchange. aws-lc-rs, which has one, was
not measured.

**The lab's API** is also served as plain HTTP on loopback to holders of a token, because scripts are
promised an `http://` address in `lab.json`. Settings that would put it beyond loopback are refused.

**What is left.** There is no revocation. Attachments are enforced by gateways, so a stolen gateway
credential reaches the data of every volume, though it cannot vote or administer.
