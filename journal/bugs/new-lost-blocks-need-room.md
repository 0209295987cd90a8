# A resync asked for room for blocks that its source had lost, and stopped at `no-room`

**How it showed.** A thin volume held 2 MiB, and 256 of its index pages had rotted. A refill stopped at `no-room` on a file system with 122 GiB free, so the group kept one copy.

**Cause.** A rotten page makes its whole range count as lost, which is up to 1 GiB. A comparison counted lost blocks as data to be staged, and so did each new attempt that sent them again. They are staged as ranges, and take no space.

**Fix.** They count as zeros. A block that is then repaired becomes dirty again with what it holds.

**Test.** `lost_sectors_need_no_room_at_a_joiner`.

**Cost.** The room that a resync asks for leaves out the readable sectors of blocks that are lost in part, and grows as lost blocks are repaired from other members.

**Review.** An independent review checked that a block which counts as zeros is still read when it is sent, so one that works again is copied. It saw the test fail without either half of the fix, and found no fault.
