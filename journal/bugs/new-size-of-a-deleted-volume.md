# A handshake named the size of a deleted volume

**How it showed.** An independent tester of the clients deleted a volume and made a larger one of the same name, while a gateway was cut off from the manager. A host connected as the cut healed.
`nbdinfo` printed the old size, and the connection's requests got `EIO` for good. No data was read or written under that size.

**Cause.** The shard did not describe the deleted volume, so the handshake [waited for the manager's word](L20-old-size.md). That word brought the new listing, but the handshake went on with the one that it had found before.

**Fix.** Once the size has been checked, the handshake looks whether the name still means the same volume. If it means another, the handshake starts again with that one. If it means none, the handshake is refused.

**Test.** `the_managers_word_does_not_vouch_for_a_volume_that_has_lost_its_name` in the gateway's backend.

**Cost.** None.

**What remains.** The manager's word holds for a second, as in [L20](L20-old-size.md).
