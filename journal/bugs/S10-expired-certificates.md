# S10: `status` said OK when certificates had expired

**How it showed.** With the certificates of both nodes and the witness expired, health was OK, although no connection could have been made again. Only `doctor` failed.

**Cause.** Connections that are open outlive a certificate, and the rules of health did not look at the dates that every process reports.

**Fix.** A process that reports with an expired certificate is listed in the `faults` of the status. That gives advice, so health is not OK.

**Test.** `an_expired_certificate_is_a_fault`.

**Cost.** None.

**What remains.** The manager does not know in which sites etcd's members are, so `status` still says OK when the loss of a site would leave the catalog without a majority. I/O and failover do not depend on that.
Nor does it notice that a member is down. `known_issue_doctor_does_not_see_that_etcd_cannot_outlive_a_site` shows that.

**Review.** An independent review saw the test fail without the fix, and added the test of what remains.
