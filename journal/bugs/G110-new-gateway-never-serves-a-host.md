# After a restored catalog, a new gateway never serves a host

**Found by** independent tests of NVMe and of the operator's tools, at `342a106d`.

**How it showed.** The host had been attached again since the backup. A gateway with an empty folder kept its paths inaccessible for good, while `status` said OK.

**Cause.** The log refused an admission that was older than the one which had got the host its grant.

**Fix.** An old admission lifts nothing, so the log lets it serve the host's present grant. The manager also takes newer admissions back from the gateways.

**Test.** `to_attach_a_host_again_disturbs_none_of_its_paths_and_vouches_only_once`, and `a_catalog_that_has_gone_back_neither_ends_a_fence_nor_strands_a_host`.

**Cost.** None.
