# A witness was shown as ready although its saves were too slow for a takeover

**How it showed.** In [the experiment](../testing-the-claims.md) each of the witness's saves took less than the 3 s at which its disk was [shown as too slow](S1-witness-shown-as-ready.md). A takeover took 6 s with a disk that needed only 50 ms a call.

**Cause.** The limit assumed that a takeover waits for two saves. With a new host's first write and read, it waits for about a dozen.

**Fix.** A witness reports its disk once saves of over half a second have taken 3 s in a row, or its last dozen have taken 6 s. A quick save after a long one is followed by test saves, so that an idle disk is judged soon.

**Test.** `an_idle_witness_reports_its_disk_for_as_long_as_that_is_too_slow`. It had asserted that lasting saves of 2 s are not reported, which was the bug. `no_false_claim_is_made_while_the_disk_of_every_witness_is_slow` destroys a site.
`a_disk_whose_saves_are_quick_and_long_by_turns_is_reported_if_a_failover_would_be_late` tests the average, without which one quick save ended the report.

**Cost.** Up to a dozen more saves after a long one.

**What remains.** Nothing is known.

**Review.** An independent review added the second test, saw both fail without the fix, and found the first stricter than the old one. Only the witness's status reads the new measure.
