# `status` did not say which of two images of unknown age was newer

**Who found it.** The promise check, in `restart_without_link_one_whole_log` with seed 10201.

**How it showed.** Three of four disks lost their last writes while a member could be omitted. `status` described both sites' images in the same words, and the site without the whole log was promoted.

**Cause.** The whole copy cannot show that it was not omitted, so its age is rightly unknown. But the witness knew that its log was the longest, and did not report that.

**Fix.** From version 19 the witness reports the other image as `Shorter`. `status` and the preview say that the other site's log is longer, and advice that names a site prefers that one.
The log of a member that is known to have been omitted does not count, since it may end in entries that never committed. One that may have been could too, so the shorter image is not refused.

**Test.** `of_two_images_of_unknown_age_the_shorter_is_named_unless_the_longer_was_omitted`. The history was also staged once on a lab.

**Cost.** One more variant in the witness's report.
