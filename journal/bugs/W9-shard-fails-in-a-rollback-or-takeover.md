# W9: A shard that fails during a rollback, or just after a takeover, stops sound guests

**Found by.** An independent review of the project's records.

**How it showed.** One of two shards was killed 0.1 s into a rollback, and reads of the other shard's volume failed too. Apart from that, a shard was killed before the manager had heard of a takeover. A guest that connected during the outage could not write once the shard was back.

**Cause, as read.** A shard that has prepared a rollback refuses requests until it has every other shard's vote ([why](../rollback-and-clones.md)). A guest that connects during an outage is dated by the manager's last report, which may be 0.4 s old, so the log takes it for older than the takeover ([why](../connecting-during-an-outage.md)).

**Open.** No fix has been tried.

**Test.** `shard_lost_in_a_rollback_fails_the_group` and `newer_guest_is_refused_after_an_outage` in `checks/known-issues`, expected to fail.
