# A node's deleted file stops the scrub of the other copy

**How it showed.** An independent review of E11's fix deleted one node's data file, and rotted a block of four volumes at the other. After the first node's restart three were lost. 0.4.0 had repaired them all.

**Cause.** `engine/file_guard.rs` failed a verify by holding back the answer that ends an image, so no pass got beyond the first. A pass that refilled another member was exempt, and so vouched for the deleted file. The node itself never learnt of the loss, so `status` called the copy in sync.

**Fix.** The engine tells the node that a file is lost, and then delivers the answer. The pass goes on, but its sequencer does not count that copy, so the verify fails. The copy is reported as `Repairing`, which every check of the manager already distrusts, and which ranks below a whole copy at a split.
The engine looks every 2 s, and the report ends when the file is back.

Copying the open file back was rejected. It needs as much free space again, and holds up checkpoints, and so writes, for as long as it takes.

**Test.** `a_copy_whose_file_is_away_repairs_the_other_but_does_not_count_until_the_file_is_back`.

**Cost.** Two calls of `stat` for each open file every 2 s. No format changes: the member sends an answer for index 0, which a sequencer of 0.4.0 ignores. Under that one a verify still passes, though `status` shows the copy.
