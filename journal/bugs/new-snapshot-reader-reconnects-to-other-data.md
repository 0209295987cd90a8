# A reader of a snapshot reconnected to other data

**How it showed.** An independent test of grants found it. QEMU had `v@gold` open on the Unix socket. The snapshot was deleted and taken anew, and the gateway restarted. The open disk then read the new snapshot, with no error.

**Cause.** The gateway kept no record of a snapshot's readers.

**Fix.** A process's record names the image, and another is refused. The record ends when the process closes its last connection, so it may then open the new one. That costs a line in the file of records, and one rewrite.

**Test.** `a_reader_of_a_deleted_snapshot_gets_the_next_of_that_name_only_if_it_had_closed_the_first`.

**What remains.** Over TCP a reader has no identity.
