# F3: Two resyncs that each fit block each other

**Found by.** An independent test of the replication core.

**How it showed.** Two groups on different source nodes each rewrote 48 MiB during a cut, and the returning node had 70 MiB free. They staged 37 and 25 MiB, and both stayed at `no-room`. With one lane both returned.

**Cause, as read.** Room is reserved for one lane at a time (`node/resync/reservations.rs`), but a disk is admitted only with all its lanes. So the lanes that got room never give it back.

**Fix.** A source says what it needs before it sends data (`Reserve`), and waits for the joiner's verdict. The joiner's lanes add the claims up by group, and grant whole groups in one order (`node/resync/room.rs`).
A claim ends with its attempt, its connection or a pause. One that is not advancing gives way. Where room is short, claims gather for a second, so that the nodes of a returning site choose the same group.

**Rejected.** A blocked group could give its staged layer back. But that layer may hold the last readable copy of a block.

**Cost.** Two messages of version 19, so the bug stays until an upgrade is finalised. A resync starts a round trip later, or a second later if the claims exceed a quarter of the free space divided by the lanes.

**Still open.** A need that is not known in advance cannot be reserved: a long comparison finds it bit by bit, and hosts can add to it. Two such groups can still fill the room between them.
So can two groups that both have shards on two tight nodes, if each node hears from a different group first, by over a second. That is staged by `known_issue_two_tight_nodes_that_each_hear_another_group_first_block_both`.

**Tests.** In the simulator's `race/limits.rs`: `groups_that_fit_one_at_a_time_all_return_and_one_that_does_not_stages_nothing`, `groups_with_shards_on_the_same_two_tight_nodes_both_return` and `every_group_that_fits_returns_to_sync`.

**Since then** [the witness gives the turns](../one-turn-for-each-group.md), and the code and the known issues above have changed with that.
