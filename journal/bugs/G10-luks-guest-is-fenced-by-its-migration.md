# Without the hook, a migration fences a guest that uses LUKS

**How it showed.** An independent test of clients found it. The migration completed, and the destination's writes were refused.

**Cause.** QEMU reads the header as it starts, and the source writes after that. So the destination has missed a write since its first read.

**Fix.** None. The gateway gets the same requests from a second guest that reads its journal while the first commits, and that one must be refused. The error now names the remedy, which is the hook or `twinsite claim --handover`.

| Option | Why not |
|---|---|
| Reads of a process with `-incoming` do not count | It has that option for life. The destination of an aborted migration that had run and read would take over with old caches. |
| Reads of the first 2 MiB do not count | A raw disk has a file system's superblock and journal there. |
| Only a write that overlaps what was read counts | The log would have to keep every write since each reader's first read. |

**Test.** `known_issue_a_destination_that_reads_a_header_and_has_no_handover_is_refused`.
