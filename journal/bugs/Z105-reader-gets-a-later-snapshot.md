# A reader over TCP goes on in a later snapshot of the same name

**Found by** an independent test of suspected losses, at `342a106d`.

**How it showed.** QEMU read `v@nightly`. The snapshot was replaced and the gateway restarted, and QEMU read the rest from the new one with no error.

**Cause.** The name was looked up anew at each connection, and over TCP nothing tells a client that reconnects from a new one.

**Fix.** Over TCP the name needs the snapshot's id, and `backup update` gives it. A gateway that serves anonymous clients still opens the plain name, and keeps on disk which image each address is reading.
To demand the id only for a name that had been used before would have needed a fact that a restored catalog forgets. To go by addresses everywhere would have missed a reader that moves to another gateway.

At first a TCP reset counted as the reader's own close, which an independent review found. The reader is now remembered after one.

**Test.** `a_reader_over_tcp_never_moves_to_a_namesake_unnoticed` and `a_reset_does_not_show_that_the_client_has_left`.

**Cost.** Scripts that read snapshots over TCP need the id. Where the plain name is allowed, each opening syncs a small file, and an address whose reader was cut off, or was killed with replies unread, needs the id for that name from then on.

**What remains.** An independent review found these.
- The id names the group's snapshot, and the volume is looked up by its present name. So a reader of `V@S~ID` that is disconnected while two volumes swap their names goes on in the other's image. A sound rule needs a stored fact, namely which snapshots are older than a volume's name, and an id for each image so that those can still be read. To refuse every renamed volume would also refuse all that were copied or restored.
- With `anonymous_writes`, a reader by the plain name is forgotten when its connection is closed in order by a proxy. One that began before the finalising is not on disk.
