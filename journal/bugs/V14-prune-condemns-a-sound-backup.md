# Beside a prune, `verify` and `restore` called a sound backup damaged

**How it showed.** An independent test of backups ran them at once.

**Cause.** Readers took no lock, and the prune replaced and deleted their files.

**Fix.** Readers share a lock on the oldest point's folder, and a prune takes it alone. The lock of the whole folder would have made updates and readers exclude each other, and a lock file cannot be made on a read-only disk.

**Test.** `a_prune_and_a_reader_wait_for_each_other`.

**Cost.** A prune waits for as long as a reader runs.
