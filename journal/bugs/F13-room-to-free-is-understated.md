# F13: `status` names too little room to free

**Found by.** An independent test that followed other systems' bug reports.

**How it showed.** An emptied node was refilled on too small a disk. `status` asked for 15 MiB as all that was needed, when hundreds were lacking.

**Cause.** The source lists its blocks step by step, and stopped listing once those found so far did not fit. So the need was always just over the free space. Also, the manager listed each lane's shortage by itself.

**Fix.** A comparison takes no room, so it goes on without any, and `no-room` is reported when it has ended. The manager adds up a node's lanes.

**Cost.** During a long comparison `status` says `comparing`, even if the room is already known to be too small.

**Tests.** `a_comparison_finds_the_whole_need_of_a_joiner_that_has_no_room` and `the_room_to_free_is_that_of_all_the_lanes_of_a_node_once_all_are_compared`.
