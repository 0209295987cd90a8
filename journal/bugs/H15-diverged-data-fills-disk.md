# H15: saving diverged data filled the disk, and one joiner that waited stopped all of a node's resyncs

**How it showed.** A former survivor with 192 MiB free and 300 MiB to save filled its disk to the last byte, fell out of its other groups, and hung in recovery after a restart.
While it could not save, a group between two healthy nodes stayed queued for good.

**Cause.** The saver checked a measurement of the free space that nothing ever took. The chunks that a joiner had not answered held the source node's one resync window, with no time limit.

**Fix.** The saver measures the free space before each save, and leaves the same reserves as staging. A joiner whose answer has waited a second for the saver tells its source,
which gives those chunks' share of the window back, and reads no more for that attempt until they are answered.
A group whose diverged data cannot be saved does not hold up the saves of the node's other groups.

**Test.** `room_is_measured_when_it_is_asked_for`, `a_group_that_cannot_save_holds_up_no_other` and `a_joiner_that_cannot_save_diverged_data_gives_the_window_back`.

**Cost.** One `statvfs` for each save, and one new message.

**What remains.** A resync that lacks room for diverged data shows as a warning and not as `no-room`.

**Review.** An independent review reran the three reproductions, and saw the test of the free space fail without the fix. It found that [the queue of a stuck saver grew with each attempt](new-stuck-saver-queue-grows.md).
Another review checked that no save is acknowledged while any save of its group has failed, and saw `a_group_that_cannot_save_holds_up_no_other` fail without the fix.
A further one found that the node [took one group's acknowledgement for another's](new-unsaved-diverged-data-is-overwritten.md), which is fixed.
