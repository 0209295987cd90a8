# A connection that was already open hides one that is lost, and its fenced client takes the volume back

**How it showed.** On `ae8ce627`, seed 2318 of the simulator's `mixed` failed with "P10 a fenced write was acknowledged". A client lost a connection and opened two more. The first of those wrote and was lost, and then the second wrote.
Another client took over. The first client connected again, was not fenced, and its write landed over the new writer's. It is rare in the simulator: 6,000 other seeds of `mixed` passed on that commit.

**Cause.** The system was wrong, and the checker right. Each session that opened while its client had a lost one could take the place of *any* lost session of that rank, when it first wrote.
So the second connection removed the record of the first, although it had been open before that was lost and could not be its reconnection. The takeover then found no lost session to fence. This is one more way to [L10](L10-fenced-client-returns.md).

It had two relatives. A session that was lost before it had written was dropped in favour of its predecessor, whose place a connection that was already open then took.
And on a shared volume, a connection that began to write took the place of one that had been lost while it was reading.

**Fix.** A session records when it was opened or lost, by the table's own count. It takes the place only of a session that was lost before it opened, and of the last of those, so that sessions which opened earlier still find theirs.
When a lost session is dropped as redundant, the one that stands for it counts as lost no earlier.

**Test.** In `crates/protocol/src/types/fence/tests.rs`: `a_session_does_not_take_the_place_of_one_that_was_lost_after_it_opened` and `nor_does_a_connection_to_a_shared_volume` fail without the fix.
`a_client_that_has_replaced_each_lost_connection_may_migrate_back` checks that it fences no more than it must. With the fix applied to `ae8ce627`, seed 2318 runs the same history, and the new connection and its write are refused.

**Cost.** One more number for each session, in checkpoints and in the state that a joiner is sent. It is part of wire version 14 and folder format 10.
A client that loses one of several connections, and goes on with the others alone, needs `volume unfence` before it returns to that gateway after a takeover. That was already so in most cases.

**What remains.** The log cannot tell a reconnection from another new connection of the same client, as L10 says. A connection to a shared volume that had no session until it began to write takes the place of none, since it may be the older (`nor_does_one_that_the_log_first_hears_of_when_it_begins_to_write`).

**Review.** An independent review saw both tests fail without the fix, and read it against restarts of a gateway, promotions and changes of access. It found no way to fence the volume's writer.
By reading, the cost also falls on a client whose reconnection reaches the log before the loss of its old connection does.
