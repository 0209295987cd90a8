# New: `doctor` missed the requests that failed before they were sent

**How it showed.** An independent review found it by reading, and a second staged it in the gateway's tests.

**Cause.** A connection's first write waits for a stamp from the log, and its first request may wait for the volume's size. If no copy answered, the host got an error, but the gateway did not [count it](S3-hosts-get-errors-unnoticed.md).
So a gateway that could serve no new connection at all reported no failed requests.

**Fix.** Such a request is counted, unless it failed for another reason, such as a fence.

**Test.** `a_request_that_fails_before_it_is_sent_counts_as_unserved_unless_it_is_fenced`.

**Cost.** A request whose connection is closed because it was [told too small a size](L20-old-size.md) is counted too.

**What remains.** Nothing is known.

**Review.** Nobody else has reviewed this fix.
