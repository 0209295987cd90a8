# F13: `status` names too little room to free

**Found by.** An independent test that followed other systems' bug reports.

**How it showed.** An emptied node was refilled on too small a disk. `status` asked for 15 MiB as all that was needed, when hundreds were lacking.

**Cause, as read.** A shortage is found for one lane at a time, and the manager's `rules/health/resync.rs` does not add them up. That is not all of it, since the test shows the bug with one lane. The rest was not traced.

**Open.** No fix has been tried.

**Test.** `room_to_free_is_understated` in `checks/known-issues`, expected to fail.
