# A witness was shown as ready although its saves were too slow for a takeover

**How it showed.** In [the experiment](../testing-the-claims.md) each of the witness's saves took less than the 3 s at which its disk was [shown as too slow](S1-witness-shown-as-ready.md). A takeover took 6 s with a disk that needed only 50 ms a call.

**Cause.** The limit assumed that a takeover waits for two saves. With a new host's first write and read, it waits for about a dozen.

**Fix.** A witness reports its disk once saves of over half a second have taken 3 s in a row.

**Test.** `an_idle_witness_reports_its_disk_for_as_long_as_that_is_too_slow`. It had asserted that lasting saves of 2 s are not reported, which was the bug. `no_false_claim_is_made_while_the_disk_of_every_witness_is_slow` destroys a site.

**Cost.** None.

**What remains.** One quick save ends the report, so a disk whose saves are quick and long by turns is not reported.

**Review.** An independent review added the second test, saw both fail without the fix, and found the first stricter than the old one. Only the witness's status reads the new measure.
