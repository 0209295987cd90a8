# A resync erased a volume that was given up, if its shard had not started again

**How it showed.** By reading, and then in a test. A volume was created on a survivor, and given up when neither site seemed to have an image. The other site's image, from before the volume was created,
then turned up and was promoted. The survivor returned, and its resync erased the volume without saving it.

**Cause.** A log that lacks a volume that was [given up](L29-given-up-volume-erased.md) records it as deleted. A returning copy saved its whole image only if the shard had started again on an empty copy.
Otherwise it saved whole only the volumes that its source had never heard of, and a deleted one did not count as such.

**Fix.** A source names a deleted volume as known only if its layout orders the deletion. A returning copy with diverged data saves the others whole before it frees them.

**Test.** `a_survivor_saves_a_volume_that_was_given_up_and_that_the_promoted_image_lacks`, which fails without the fix. `a_survivor_does_not_save_a_volume_that_was_deleted` covers an ordinary deletion.

**Cost.** If the source's layout is out of date, a copy with diverged data may save a volume that the operator has deleted.

**What remains.** Nothing is known.

**Review.** An independent review saw the test fail without the fix, and found no fault by reading. A source sends its deletions only after the joiner has answered `Begin`, which waits for the export. It staged no new history.
