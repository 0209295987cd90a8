# L26: A process that had been replaced was still trusted when it woke

**How it showed.** A survivor hung, and was started elsewhere from a copy of its disk. The copy acknowledged 20 writes. The first process then woke, read the old data, and resynced the other site from it.

**Cause.** A trusted member never looked at the watermark again.

**Fix.** On each new connection a survivor asks its [recorder](L12-survivor-loses-newest-writes.md) what it has saved, and serves on that recorder's lease only after the answer. If its log lacks that entry, it is no longer trusted. The
position names the view that numbered the entry, so a different entry with the same index does not pass.

**Test.** `a_process_that_was_replaced_does_not_serve_when_it_wakes`. There is no planted bug, because neither the simulator nor the model can run a node twice.

**Cost.** One more round trip to the witness before a survivor serves.

**What remains.** Two processes with one credential that run at the same time, and that each reach a different recorder, can both serve. So can a process that wakes after its clone has written, if it reaches only a recorder that the clone had lost.
`known_issue_a_replaced_process_serves_if_it_reaches_only_a_witness_that_its_clone_did_not` shows that. No fix has been tried. A recorder could refuse a run of a node once it has heard a later run, since a clone hears every recorder before it serves.

**Review.** An independent review read the fix and reran its script, and found nothing.
