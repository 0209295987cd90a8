# F15: `NBD_CMD_FLAG_NO_HOLE` is accepted and ignored

**Found by.** An independent review of the project's records.

**How it showed.** After `write -z` in `qemu-io`, which sends the flag, `nbdinfo --map` shows the whole range as a hole. So a preallocated image can still get `ENOSPC`.

**Cause, as read.** Volumes are always thin: zeros are stored as holes, and nothing reserves space.

**Open.** No fix has been tried.

**Test.** `no_hole_is_ignored` in `checks/known-issues`, expected to fail.
