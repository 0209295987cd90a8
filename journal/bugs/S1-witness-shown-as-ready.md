# S1: The witness was shown as ready when no node reached it, or when its disk had hung

**How it showed.** `status` said OK, `wait witness` exited with 0 and no alert fired. With a hung disk `doctor` passed too. The loss of a site then stopped everything.

**Cause.** Ready meant only that the witness had once established its term. It knew that its disk was slow, but did not report that, and an idle witness never wrote.

**Fix.** A witness is ready only if it also hears every copy in service, and reports neither a slow disk nor a [failed path](H1-link-passes-only-heartbeats.md) to a member. It saves a record again after a second
without a save. Its disk is too slow from the moment that a save has taken 3 s until a later one is quick. [Several long saves](new-witness-with-many-long-saves.md) count together. `status`, `wait witness`, the gauge and the console all use that one answer, and the advice names the disk. `doctor` asks the same for each site.

**Test.** `an_idle_witness_reports_its_disk_for_as_long_as_that_is_too_slow`, `a_witness_is_ready_only_if_it_hears_every_copy_in_service_and_can_save` and `a_witness_that_cannot_save_is_named_and_not_waited_for`.

**Cost.** An idle witness syncs its disk once a second. Its report has one more field, and a group in the API has two.

**What remains.** A hang is shown up to 4 s after it begins.

**Review.** An independent review saw the tests fail without the fix. The fix had also made the console's headline "The witness is not ready" where it used to name the site that cannot reach
the witness, which `it_names_each_failure_and_never_passes_old_news_for_new` caught. The cause now comes first again.
