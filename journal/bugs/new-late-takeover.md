# A lost survivor's takeover that arrives late fences the new writer

**How it showed.** It was found by reading, in the work of `64be1f4`. A survivor's last takeover may reach the promoted copies late, from a manager that was cut off. If the survivor had gone through more views than
they had, it outranked a takeover made since the promotion. It fenced the new writer, and let a connection from before the volume was exclusive write again.

**Cause.** Takeovers were ordered by the number of their view, and the views of two timelines cannot be compared by number.

**Fix.** A view names the number of promotions, and takeovers are ordered by that first. It is read from the write's view, and not from the log that commits it, or a promoted tail would hide the survivor's takeover.
The order of views themselves is unchanged.

**Test.** `a_takeover_from_before_a_promotion_does_not_undo_a_later_one` in `crates/protocol/src/types/fence/tests.rs`.

**Cost.** A view takes one more byte on the wire and on disk. A takeover's number has a new form in the catalog and its backups.

**Review.** An independent review read the change, and found nothing.
