# A reader over TCP goes on in a later snapshot of the same name

**Found by** an independent test of suspected losses, at `342a106d`.

**How it showed.** QEMU read `v@nightly`. The snapshot was replaced and the gateway restarted, and QEMU read the rest from the new one with no error.

**Cause.** The name was looked up anew at each connection, and over TCP nothing tells a client that reconnects from a new one.

**Fix.** Over TCP the name needs the snapshot's id, and `backup update` gives it. A gateway that serves anonymous clients still opens the plain name, and keeps on disk which image each address is reading.
To demand the id only for a name that had been used before would have needed a fact that a restored catalog forgets. To go by addresses everywhere would have missed a reader that moves to another gateway.

**Test.** `a_reader_over_tcp_never_moves_to_a_namesake_unnoticed`.

**Cost.** Scripts that read snapshots over TCP need the id. Where the plain name is allowed, each opening syncs a small file, and an address whose reader was cut off needs the id for that name from then on.
