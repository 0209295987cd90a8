# Every handshake took 0.8 s while its site was out

**How it showed.** On `ea5e13bd`, the audit's `bit_rot_in_every_copy` and `bit_rot_on_a_survivor` failed, and `stampede_600_groups` had not ended after ten minutes. Each opens many connections in turn to a site that does not serve.

**Cause.** Since `3b9cfb46`, the fix of [L20](L20-old-size.md), a handshake waited 0.5 s even if the shard had refused at once. It then waited for a whole call to the manager, which takes up to 0.4 s.

**Fix.** It goes on as soon as the shard has refused, and takes the manager's word from a call that began within the last second. `volume grow` does not return in that time unless the gateway has the new size.

**Test.** `a_handshake_at_a_site_that_is_out_does_not_wait_while_the_managers_word_holds`, and the three scenarios, unchanged.

**Cost.** None.

**What remains.** The manager's word now rests on a clock for that second; see L20.

**Review.** An independent review read the fix against the manager's wait for gateways, and ran nothing. A `volume grow` that times out does not wait for them, so its growth can take effect within that second too. No request is served under the old size.
The older test of the handshake still begins just as the manager's word ends, and the new one bounds that word to 1.1 s.

**Since 0.4** [only the shard names a size](L20-old-size.md#only-the-shard-names-a-size), so this code, its tests and what remained are gone.
