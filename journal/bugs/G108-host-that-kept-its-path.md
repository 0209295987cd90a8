# G108: a host that has kept its path is fenced

**Found by.** An independent test of NVMe.

**How it showed.** A host's idle path had lapsed in an earlier split, and then served throughout the next. The host still got Reservation Conflict. A host that had been off while its site was lost was told to restart, which never helps it.

**Cause.** A lapse counted for as long as the path had not written. The advice was written for processes.

**Fix.** Lapses no longer count. A host is cleared by using a path that was open during the [muster](../a-split-is-judged-at-the-loss.md). The advice names `volume attach`.

**Test.** `a_member_outlasts_a_muster_only_by_a_path_that_was_open_during_it`, and `a_member_goes_on_if_only_its_sites_node_is_lost` in the simulator.

**Cost.** When a site is lost, a shared volume's writes wait for each of its idle hosts' next keep-alive, which is up to 1 s with the printed options.
