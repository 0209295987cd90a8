# New: a manager that its nodes had left and come back to showed their old state as fresh

**How it showed.** An independent review found it by reading, and staged it with two managers. The nodes reported to the second that their copies had stopped serving, and then returned to the first.
That one showed the group as in sync, and went on doing so. It happens when a leader loses etcd and keeps running, and the nodes later lose its successor. `status`, `wait in-sync`, `node check` and `group promote` all read those reports.

**Cause.** A report holds the changes since the last one that any manager confirmed. A manager asks for a full report only if it has none from that run of the process.

**Fix.** A node or witness sends a full report whenever another run of a manager answers, and keeps trying until one has been accepted.

**Test.** `a_manager_learns_what_its_nodes_told_another_meanwhile`, with real managers and the real sync client.

**Cost.** One full report on each return.

**What remains.** Nothing known.

**Review.** An independent review read the fix, saw the test fail without it, and found nothing. It was not staged with etcd.
