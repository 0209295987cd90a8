# H12: Sound members stayed down after another member's disk was harmed

**How it showed.** With two copies a site, five seeds of the simulator left a group down although a member had every write. They were 2000346 of `74beba3`, and 8404020406, 8305014470, 8321020784 and 8218005543.

**Cause.** There were two. A damaged log that was cut back to a time without a witness said that members might be omitted, so the one sound member doubted itself, although its own newer log needed all four. And a member was recorded as omitted when a view
opened without it, even if that view committed nothing. The name was cleared only in a later view, which could then never open.

**Fix.** Only logs that look whole are asked whether members may be omitted. Between views, a name is cleared if that member's log ends with the same entry as ours. That forgets no more than a rollback to before the view would, which the rules already allow for.

Two relatives are ported from `64be1f4` with the first fix. When the witness rules out an omission, a damaged log counts as the second of two only once every member has been heard. And the members promise view numbers whenever the log allows omission,
even in a configuration of three, because a fourth may be admitted before another quorum is logged.

**Test.** `a_damaged_log_does_not_make_a_sound_member_doubt_that_it_is_current`, `a_member_that_missed_no_entry_is_not_kept_out` and `view_numbers_are_promised_until_the_log_needs_every_member_again`.

**Cost.** None.

**Review.** An independent review read both rules, and found no history that they make unsafe. A name that is cleared is recorded again by any view that omits its member, before that view commits anything.
A sound log is at least as new as the damaged ones that are no longer asked, so it shows every change of the quorum that they do. The review wrote no new test.
