# W9: A shard that fails during a rollback, or just after a takeover, stops sound guests

**Found by.** An independent review of the project's records.

**How it showed.** One of two shards was killed 0.1 s into a rollback, and reads of the other shard's volume failed too. Apart from that, a shard was killed before the manager had heard of a takeover. A guest that connected during the outage could not write once the shard was back.

**Cause, as read.** A shard that has prepared a rollback refuses requests until it has every other shard's vote ([why](../rollback-and-clones.md)). A guest that connects during an outage is dated by the manager's last report, which may be 0.4 s old, so the log takes it for older than the takeover ([why](../connecting-during-an-outage.md)).

**Fix of the second.** A gateway also dates such a process by the newest entry that the shard had named to it in a handshake. That includes every grant which it has issued, and costs nothing.

**Open.** The first, for which no fix has been tried. And the second if the takeover was at another gateway: nothing that runs during the outage has heard of it, and without a clock it cannot be told from one that follows the connection.

**Test.** `a_process_is_newer_than_all_that_its_gateway_has_greeted_before_an_outage`. `shard_lost_in_a_rollback_fails_the_group` in `checks/known-issues` and `known_issue_a_newer_guest_at_another_gateway_is_refused_after_an_outage` are expected to fail.

**Why the first must wait.** The sound shard has prepared, and hears nothing from the other. In one history the other had its vote, committed and served the old contents before it failed. In a second it failed before it had prepared, and will abort.
The sound shard sees the same in both. To serve its present contents is wrong in the first, and to serve the snapshot's is wrong in the second. That holds for reads too.
Recording the decision at the witness would not end the wait, only move it to the loss of the witness. So the group is right to stop.
