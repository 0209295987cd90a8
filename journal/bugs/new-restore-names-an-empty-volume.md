# `backup restore` succeeded with a volume that was all zeros

**How it showed.** An independent test of the operator's tools rolled the group back, or promoted it, while a restore was between two volumes.

**Cause.** The restore closed each draft when it was filled, and named them all at the end.

**Fix.** It reads every draft back before it names any. That covers whatever changed a draft, which a comparison of the group's timeline would not.

**Test.** `a_restore_names_no_volume_that_has_changed_since_it_was_filled`.

**Cost.** A restore reads its volumes once, and the backup's files once more.
