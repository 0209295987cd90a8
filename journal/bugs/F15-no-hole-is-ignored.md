# F15: `NBD_CMD_FLAG_NO_HOLE` is accepted and ignored

**Found by.** An independent review of the project's records.

**How it showed.** After `write -z` in `qemu-io`, which sends the flag, `nbdinfo --map` shows the whole range as a hole. So a preallocated image can still get `ENOSPC`.

**Cause, as read.** Volumes are always thin: zeros are stored as holes, and nothing reserves space.

**Open.** The flag asks that later writes to the range need no space. No change short of reserving space, which is a new feature, gives that:

| Option | Why not |
|---|---|
| Refuse the flag | The protocol obliges a server that offers `WRITE_ZEROES` to take it, and QEMU sends it for all zeroing that may not unmap. Guests would get errors. |
| Stop offering `WRITE_ZEROES`, or store such zeros as data | Zeroing a volume would send all of it over the link and fill both sites, where 0.4.0 documents that it stays thin. And the store never overwrites in place: a nearly full node refuses writes to blocks that it has, and any snapshot makes them need new space. The host would still get `ENOSPC`. |
| Only report the range as allocated | That hides the hole, and reserves nothing. |

A reservation would have to be counted by placement, resyncs, moves, snapshots and the admission of writes, at every copy.

**Tried and undone.** Such zeros were written as data for a time, up to 128 MiB a request. An independent test of clients then had two fail with no fault, which had worked before.
Linux's own client asks for up to 4 GiB at once, and nothing tells it of a bound. And `nbdcopy --allocated` queues gigabytes of them, of which the last got `EIO` after 8 s.
At 1 Gb/s, 4 GiB cannot be answered within the 10 s that a request has. Those errors are worse than a hole, and the data had reserved nothing either.

**Test.** `no_hole_is_ignored` in `checks/known-issues`, expected to fail. `zeros_that_may_leave_no_hole_are_taken_at_any_length` keeps those clients working.
