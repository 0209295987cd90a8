# New: `doctor` failed because hosts closed connections with requests unanswered

**How it showed.** In the promise check's `doctor_and_events`, with seed 76, `doctor` said for over a minute that requests kept failing at a gateway. No host had been given an error.

**Cause.** A request whose host has gone is not sent again, and ends as one that no copy served. The gateway [counted it](S3-hosts-get-errors-unnoticed.md) as such.

**Fix.** A request that is abandoned within 2 s of its arrival is not counted. One whose host gave up later still is, since that host may have left for lack of an answer.

**Test.** `an_abandoned_request_counts_as_unserved_only_if_its_host_had_waited`.

**Cost.** None.

**What remains.** A host that always leaves within 2 s does not reveal a gateway that cannot serve it.

**Review.** An independent review read the change and ran its test, but not the seed. It found no fault in it, and fixed [a relative](new-unsent-requests-escape-doctor.md).
