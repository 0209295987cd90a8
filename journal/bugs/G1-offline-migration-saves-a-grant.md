# An offline migration saved a grant in a definition

**How it showed.** An independent test of clients found it. The copied guest either could not start, or started without fencing its former self, whose acknowledged write it then overwrote.

**Cause.** libvirt calls the hook's `migrate` for an offline migration too, and keeps the XML that it returns. `prepare` took every name with a grant for a live migration's destination.

**Fix.** [The gateway keeps the claims](../claims-at-the-gateway.md), and the XML has plain names. A grant that is already in a definition is ignored: the guest gets new claims under that name.

**Test.** `a_start_from_a_copied_definition_fences_the_old_guest_before_the_new_one_reads` and `a_grant_that_is_left_in_a_definition_neither_stops_its_guest_nor_spares_the_old_one`.

**What remains.** Over TCP the name is all that identifies a guest, so it still needs a new one for each start.
