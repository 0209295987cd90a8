# F3: Two resyncs that each fit block each other

**Found by.** An independent test of the replication core.

**How it showed.** Two groups on different source nodes each rewrote 48 MiB during a cut, and the returning node had 70 MiB free. They staged 37 and 25 MiB, and both stayed at `no-room`. With one lane both returned.

**Cause, as read.** Room is reserved for one lane at a time (`node/resync/reservations.rs`), but a disk is admitted only with all its lanes. So the lanes that got room never give it back.

**Open.** No fix has been tried.

**Test.** `resyncs_that_each_fit_block_each_other` in `checks/known-issues`, expected to fail.
