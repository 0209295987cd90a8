# L9: `volume detach` succeeds, and the host goes on writing

**How it showed.** After `volume detach`, a guest was restarted at the other site and rewrote a block, and a write of the old QEMU then landed on it. That happened whenever the old connection
was not made under the host's own attachment: it was older than the attachment, or QEMU had reconnected after the detachment, and the gateway was itself attached or had `serve_unattached`.

**Cause.** A detachment revoked only an epoch. A token that carried the gateway's epoch, or none, said nothing of the host.

**Fix.** Each token carries a hash of the name in the client's certificate, and says whose attachment it was made under. One without an attachment names its gateway. The fence policy lists the names that have ever been detached,
and such a name writes only under an attachment of its own. Making the command fail instead would have made it useless wherever a gateway serves unattached hosts.
`64be1f4` had this fix for connections without an attachment, but not for those under a gateway's.

**Test.** `a_name_that_was_detached_writes_only_under_an_attachment_of_its_own` in `crates/protocol/src/log/fence/tests/detachments.rs`, and
`a_detached_host_cannot_write_without_an_attachment_and_other_hosts_still_can` in `crates/twinsite/tests/end_to_end/fences.rs`.

**Cost.** A token grows by up to 11 bytes, on the wire and in the journal. The list grows by 4 bytes for each name, and never shrinks, because a refusal must be permanent. The hash had 32 bits. A collision
shuts out one host too many, and attaching that host cures it. It also made two hosts one writer, so the hash [now has 64 bits](new-two-names-with-one-hash.md).

**What remains.** A detached host that connects again and shows no certificate has no name, so an attached gateway or one with `serve_unattached` lets it write, unless that requires TLS. No fix is possible. Another host
without a certificate, which was never detached and must be served, sends the same bytes. `known_issue_a_detached_host_that_shows_no_certificate_writes_as_any_other_would` shows it.

**Review.** An independent review read the change and reran the four cases, and found no write that lands. A second reran them, and could not refute the two histories:
a list of the addresses that detached hosts have used would shut out other hosts behind the same address, and miss one that has changed its own.

**TLS beyond loopback.** `nbd_tls` now defaults to `"beyond-loopback"`, so a host on another machine cannot leave its certificate out. The client's address decides, not the listener's:
a gateway on `0.0.0.0` still serves its own machine without certificates. Refusing `"offered"` altogether was considered, but the benchmark's client has no TLS. The cost is an upgrade step for remote hosts without certificates.

**A way back.** Once a host has been detached, the log refuses anonymous writers without a certificate. At first that was for good, so to attach and detach a misspelt name shut them out of the volume. The manager cannot tell
such a name from a certificate's. `volume release` of the whole volume now lifts the refusal, at the cost of fencing the holder. The release's serial orders that, so no record has grown. A detachment of which the release knew nothing,
as one from an old catalog, still counts. `a_release_lets_clients_without_certificates_in_again_if_it_knew_of_every_detachment` tests both.
