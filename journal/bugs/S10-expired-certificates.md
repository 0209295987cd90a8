# S10: `status` said OK when certificates had expired, or when etcd could not outlive a site

**How it showed.** With the certificates of both nodes and the witness expired, health was OK, although no connection could have been made again. Only `doctor` failed. The same held for the manager's own certificate.
With one of etcd's five members down, or with the only running manager in a data site, both commands passed, although the loss of a site would have left nothing to promote with.

**Cause.** Connections that are open outlive a certificate, and the rules of health did not look at the dates that every process reports. The election noticed only the loss of etcd's majority, and no manager knew of the others.

**Fix.** A process that reports with an expired certificate, and a manager whose own has expired, is listed in the `faults` of the status. That gives advice, so health is not OK.
Each manager reads from every member of etcd every 2 s, over a new connection, which also tests the certificates of both ends. Each has a key in etcd while it stands for election. The `faults` name a member that has been silent for 7 s,
a list of fewer than three members, and a leader that is not the preferred one and has no standby. Each fails the new check `catalog` of `doctor`.

The other suspicions of the same reports were tried as [S9](S9-catalog-cannot-be-written.md), [L15](L15-promotion-said-to-lose-nothing.md) and [L17](L17-only-current-copy-removed.md).

**Test.** `a_certificate_is_named_before_it_ends_and_is_a_fault_afterwards`, `status_is_not_ok_once_the_managers_own_certificate_has_expired` and `doctor_sees_that_etcd_or_the_manager_could_not_outlive_a_site`.

`maintenance begin` at first still allowed a stop, after which the process could not have connected again. It now refuses while any of those faults is listed, which the second test checks.
It does not work out which processes the stopped one must reach, since a renewal takes seconds and needs no restart.

**Cost.** Each manager makes a TLS handshake with each member of etcd every 2 s.

**What remains.** No software here can see where a machine stands. That etcd's members and the managers are spread as [the documents](../../docs/deploying.md#keep-the-catalog-on-etcd) say is taken on trust, as is the witness's third site.

**Review.** An independent review saw the first test fail without the fix, and showed the case of etcd. A second review saw the other two fail without their fixes. It found that a member which is only cut off was to be brought back, and the advice now names the network too.
