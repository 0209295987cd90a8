# V16: Reads of a snapshot pass every limit

**Found by.** An independent test of the settings.

**How it showed.** A volume and its group were both limited to 1 MiB/s, and a host read its snapshot at over 100 MiB/s.

**Cause, as read.** The daemon's `gateway/backend/handle.rs` replaces the volume's id with that of its image, and no limit is kept under that id.

**Open.** No fix has been tried.

**Test.** `limit_does_not_hold_for_snapshots` in `checks/known-issues`, expected to fail.
