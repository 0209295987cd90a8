# H21: a node that could not open one more file exited, and blamed its disk

**How it showed.** With no free descriptor, a node ended at its next checkpoint with "the disk has failed: cannot sync: Too many open files".

**Cause.** A checkpoint opens its folder and its new files, and only a lack of space was retried.

**Fix.** A disk operation that fails with `EMFILE` or `ENFILE` logs that, and is tried again every 50 ms. It has not begun, so this is safe even for a sync. After four seconds the disk counts as stalled, and the other copies go on without the node.

**Test.** `an_operation_waits_for_a_free_descriptor`, in `disk/health.rs` of the storage crate.

**Cost.** None.

**Review.** An independent review read the wait, checked that it ends when the engine stops, and reran the reproduction.
