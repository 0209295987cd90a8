# A node with a long id made the manager abort at every start

**How it showed.** An independent test of the guards added a node through the API, with another node's id plus 2^32. The manager panicked then and at each start, and removing the entry removed the real node.

**Cause.** The high bits of an id are a lane, so the record replaced the real node's in the list.

**Fix.** `node add` refuses such an id, and control characters in a rack or host. The state ignores such a record wherever it comes from, so a catalog or a backup that has one still opens.

**Tests.** `a_long_id_and_a_control_character_are_refused`, `a_stored_record_with_a_long_id_is_ignored`.

**Cost.** None.
