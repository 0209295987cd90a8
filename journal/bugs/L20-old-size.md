# L20: a gateway that has missed a growth exports the old size

**How it showed.** A volume grew from 64 to 128 MiB while one gateway could not hear the manager, and a write at 100 MiB was acknowledged. `qemu-img convert` through that gateway then succeeded, with an image of 64 MiB.

**Cause.** The handshake took the size from the gateway's copy of the directory. The shard, which knows the true size, was never asked.

**Fix.** The handshake asks the shard, with a request that needs the leases as a read does, and exports the greater size. It waits 0.5 s at most, because hosts must be able to reconnect during an outage. A connection that
got no answer is served nothing until the shard has confirmed its size. If that was too small, the connection is closed, so that a backup fails and QEMU reconnects.

**Test.** `a_new_connection_is_told_of_a_growth_that_the_directory_has_missed` and `a_connection_that_was_told_too_small_a_size_during_an_outage_is_closed_unserved` in `crates/roles/daemon/src/gateway/backend/tests.rs`.

**Cost.** One round trip to a node each time that a handshake names a volume, or 0.5 s if none answers. The wire has a new request.

**What remains.** During an outage, a tool that only prints the size may print an old one, if its gateway has also missed the growth. That gateway cannot tell this from a volume that has not grown, so it would have to refuse every
handshake during an outage, and a host that reconnects during a failover would get an error. `known_issue_a_handshake_during_an_outage_names_the_size_in_an_old_directory` shows it.

We tried that all the same: the handshake waited 7 s for the shard, and was then refused. No old size could then be named, but no host could connect to a group that did not serve, whether or not a volume had ever grown. Such a host now gets `EIO`, and
goes on by the same connection afterwards. The kernel's client does not connect again by itself. Two tests of crossed groups failed for that reason, and we undid it.
A gateway that asked the manager as well would refuse only while it can reach neither. That has not been built.

**Review.** An independent review read the change and reran both cases, and found nothing.
