# F15: `NBD_CMD_FLAG_NO_HOLE` is accepted and ignored

**Found by.** An independent review of the project's records.

**How it showed.** After `write -z` in `qemu-io`, which sends the flag, `nbdinfo --map` shows the whole range as a hole. So a preallocated image can still get `ENOSPC`.

**Cause, as read.** Volumes are always thin: zeros are stored as holes, and nothing reserves space.

**What was weighed at first.** The flag asks that later writes to the range need no space. No change short of reserving space, which is a new feature, gives that:

| Option | Why not |
|---|---|
| Refuse the flag | The protocol obliges a server that offers `WRITE_ZEROES` to take it, and QEMU sends it for all zeroing that may not unmap. Guests would get errors. |
| Stop offering `WRITE_ZEROES`, or store such zeros as data | Zeroing a volume would send all of it over the link and fill both sites, where 0.4.0 documents that it stays thin. And the store never overwrites in place: a nearly full node refuses writes to blocks that it has, and any snapshot makes them need new space. The host would still get `ENOSPC`. |
| Only report the range as allocated | That hides the hole, and reserves nothing. |

A reservation would have to be counted by placement, resyncs, moves, snapshots and the admission of writes, at every copy.

**Fix.** Such zeros are now written as data after all (`Action::Fill` in `crates/io/nbd`), as a server on any file system that copies on write does. They take their space at once, count in `capacity`, show as allocated,
and get `ENOSPC` themselves if there is no room. Overwriting them adds nothing once the next checkpoint has freed them. What stays true is that a node which others have filled refuses all writes.
The manual's settings for QEMU have `discard=unmap`, with which a guest's own trims, `qemu-img convert` and a mirror stay thin.
Together with `NBD_CMD_FLAG_FAST_ZERO` the request gets `ENOTSUP`, and over 128 MiB `EOVERFLOW`, both as the protocol foresees.

**Test.** `zeros_that_may_leave_no_hole_are_data`, and `qemu_io_writes_zeroes_and_discards` on real processes.
