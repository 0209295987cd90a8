# New: the simulator missed rot in what a checkpoint had just written

**How it showed.** On `470afde0`, seed 130081844 of `mixed` failed with "P9 a false error". A lone survivor's checkpoint waited ten seconds for room, and its data files rotted meanwhile. A read of a block in that checkpoint later failed as lost.

**Cause.** The error was true, since the block's only copy had rotted. The checker looks for unreadable blocks when a disk is harmed. At that moment the node could still read the block from memory, and recovery could from the journal.
The end of the checkpoint freed both. A checkpoint does not read back what it has written, so this is the same as rot just after its end.

**Fix.** The checker looks again when a checkpoint ends during which that node's data or index has rotted. It does not after any other checkpoint, so one that loses a block by itself still fails.

**Test.** With that change alone on `470afde0` the seed passes. Later changes give the seed another history, so it is not kept as a test.

**Cost.** None. The product did not change.
