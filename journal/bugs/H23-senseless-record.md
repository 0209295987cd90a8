# H23: a journal record that passes its checksum but breaks an invariant aborts a node at each start

**How it showed.** It has not been reproduced. [Fuzzing](../fuzzing-the-decoders.md) decoded forged records without applying them, and noted that some steps, such as a commit beyond the log, would abort.

**Cause.** Recovery applies each record with the code that asserts the durable state's invariants.

**Fix.** None in the storage. A running node applies a record before it journals it, so a record that breaks one of those assertions ends the process once and never reaches the disk.
Values from peers that would break the store later, at a checkpoint, are now refused where a message enters.

**What remains.** Memory that fails between applying a record and computing its batch's checksum can still write such a record, and so could a bug that makes replay differ from the running node.
The node then aborts at each start, with its journal and checkpoints unchanged, and the other copies go on. Treating the record as damage would let the node start, but would discard every later record for good.
If the cause were a bug, that would happen at every copy, so recovery does not do it.
