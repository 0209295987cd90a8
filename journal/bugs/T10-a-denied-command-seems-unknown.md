# T10: a command that is denied can end as one whose outcome is unknown

**Found by.** The full CI, in which `only_an_admin_of_this_cluster_administers` failed once.

**How it showed.** A caller with no right to administer got "Peer disconnected" and an unknown outcome, where a refusal was due.

**Cause.** This comes from reading, and was not reproduced. The manager denies the request for a ticket without reading its body. If that body has yet to arrive, it closes the connection after its reply. The client had already sent the command on that connection.

**Fix.** A command whose ticket has been refused goes on a new connection.

**Test.** The same test, unchanged. It meets the case only rarely.

**Cost.** Such a command takes one more handshake.
