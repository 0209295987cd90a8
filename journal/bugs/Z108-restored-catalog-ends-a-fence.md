# A restored catalog ends a host's fence, or revives its old proof

**Found by** independent tests of the operator's tools and of suspected losses, at `342a106d`.

**How it showed.** After a restore or an adoption, a host that a release or a promotion had fenced wrote again. A gateway with an empty folder let in a proof that had been replaced.

**Cause.** The manager made up an admission, in the present era, for each attachment that it recovered. It took neither admissions nor registrations back from the gateways.

**Fix.** A recovered attachment has the admission that a gateway remembers, or one that lifts nothing. The logs refuse an earlier registration. The manager takes the registration that a log names from the gateways, and lists none until it has that.

**Test.** `a_catalog_that_has_gone_back_neither_ends_a_fence_nor_strands_a_host` and the ledger in `stale_hosts.rs` in the manager's tests.

**Cost.** A gateway's first report has the registrations that have been replaced.
