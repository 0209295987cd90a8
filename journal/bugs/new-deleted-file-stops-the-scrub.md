# A node's deleted file stops the scrub of the other copy

**How it showed.** An independent review of E11's fix deleted one node's data file, and rotted a block of four volumes at the other. After the first node's restart three were lost. 0.4.0 had repaired them all.

**Cause, as read.** `engine/file_guard.rs` fails a verify by holding back the answer that ends an image, so no pass gets beyond the first.

**Open.** The fix to try is to deliver the answer, and to fail the verify by a flag in the node's status. `deleted_file_stops_the_scrub` shows it.
