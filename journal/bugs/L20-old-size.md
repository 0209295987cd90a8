# L20: a gateway that has missed a growth exports the old size

**How it showed.** A volume grew from 64 to 128 MiB while one gateway could not hear the manager, and a write at 100 MiB was acknowledged. `qemu-img convert` through that gateway then succeeded, with an image of 64 MiB.

**Cause.** The handshake took the size from the gateway's copy of the directory. The shard, which knows the true size, was never asked.

**Fix.** The handshake asks the shard, with a request that needs the leases as a read does, and exports the greater size. Hosts must be able to reconnect during an outage, so the manager's word will do once the shard has refused, or after 0.5 s. A call of the gateway
that began at most 1 s before the handshake shows that its directory is current, since `volume grow` waits for every gateway that has called within 1.5 s. If neither answers, the handshake is refused with that reason. A connection that has only the manager's word is served nothing until the shard has confirmed its size.
If that was too small, the connection is closed, so that a backup fails and QEMU reconnects.

**Test.** `a_new_connection_is_told_of_a_growth_that_the_directory_has_missed`, `a_handshake_names_no_size_until_the_shard_or_the_manager_has_answered` and `a_connection_that_was_told_too_small_a_size_during_an_outage_is_closed_unserved` in `crates/roles/daemon/src/gateway/backend/tests.rs`.

**Cost.** One round trip to a node each time that a handshake names a volume, or up to about 1 s if none answers. The wire has a new request.
**No host can connect to a gateway that reaches neither a serving copy nor the manager**, as at an isolated site. Such a gateway cannot tell a volume that has grown from one that has not. The handshake waits out a failover first, and
connections that are open stay open. QEMU tries again by itself, and the kernel's client does not. An earlier attempt asked only the shard, and so kept hosts from every group that did not serve.

**What remains.** If the catalog has gone back to before the growth too, the manager vouches for the old size until it hears the volume's nodes. No request is served under it. So does its last word for 1 s, if a manager starts and grows the volume in that second, or the gateway's clock stands still. All that answer that gateway then know the same as if the volume had never grown.
A gateway that took no such word at all made [every handshake slow](new-slow-handshakes-during-an-outage.md) during an outage.
The tests are `known_issue_a_handshake_during_an_outage_names_the_size_in_an_old_catalog` and `known_issue_a_handshake_names_an_old_size_within_a_second_of_the_managers_last_word`.

**Review.** An independent review read the question to the shard and reran both cases, and found nothing. A second found, with real processes, that a manager which had restarted during the outage
vouched for the old size, because it [withheld the listing](X8-detachment-goes-back.md). It now sends the size (`a_manager_that_has_heard_no_node_still_tells_the_gateways_of_a_growth`). That review also ran the promise check's isolations and its scenario with QEMU, which passed.
The full tests then showed that the fix had [made handshakes slow](new-slow-handshakes-during-an-outage.md).

## Only the shard names a size
This was replaced before the release: see [connecting during an outage](../connecting-during-an-outage.md).

Release 0.4 drops the manager's word, and with it both remainders and [the closed connection](new-growth-closes-a-connection.md). A grant needs the shard in the handshake anyway, and the directory no longer has a size.
A handshake waits out a failover as a request does, and is refused when a request would be. So **no client can connect while no current copy serves its site**, even if the manager answers. QEMU tries again by itself, and open connections stay open.
The tests are `a_handshake_names_the_shards_size_or_none` and `a_handshake_names_the_shards_size_or_fails_although_the_volume_is_listed`. They replace those above.
The audit's stampedes and scenarios of rot, and several end-to-end tests, connected at a site that did not serve and expected an error for the request. They now also take the refusal of the handshake. That asks no less of the nodes,
because 0.3 too sent such a connection's first request only after the shard had named the size.
