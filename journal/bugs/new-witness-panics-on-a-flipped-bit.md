# One flipped bit in a witness's records made it panic at every start

**How it showed.** An independent review of [L25](L25-witness-forgets.md) flipped bits of `group-records.redb`, one at a time. If the witness had saved nothing yet, 5,479 of 8,504 flips made redb panic.
If it had saved nothing since its last start, 69 of 7,552 did. The file stayed in place, so every later start ended the same way.

**Cause.** redb verifies its pages only if it has to repair the file, and it trusts one whose last commit was its own, at a close or after a repair.

**Fix.** The witness has redb verify the whole file whenever it opens it. A damaged file is then moved aside, like any other. None of the same flips makes it fail.

**Test.** `no_flipped_bit_keeps_a_witness_from_starting_and_saving`, in `witness/group_records.rs` of the daemon.

**Cost.** None in practice. A witness never closes its file, so nearly every start verified it already.

**What remains.** As before, one damaged page costs the witness its last save or all its records, and not only those in that page.

**Review.** An independent review tried 720 more damaged files: cut short or extended, a page filled or rolled back, and each bit of the first 40 bytes. The witness opened its records and saved after each.
