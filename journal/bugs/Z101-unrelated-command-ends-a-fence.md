# An unrelated command ends an NVMe host's fence

**Found by** independent tests of NVMe and of the operator's tools, at `342a106d`.

**How it showed.** A rollback or a release had fenced a connected host. After `group attach --all`, a repeated `hosts add`, `volume undelete` or `volume set --access shared`, it wrote again on its old connection.

**Cause.** The commands of sets readmitted hosts that were attached already, and the manager invented an admission for every pair that lacked one. Any newer admission ended any fence. A release raised the floor of one seat, and a host's seat changes with the volume's access.

**Fix.** Only `volume attach` writes an admission that lifts a fence, and it names that fence. A set admits only new pairs, and an undeletion admits nobody. The host's record in the log has a floor of its own. See [the design](../admissions-name-their-fences.md).

**Test.** `neither_a_set_nor_an_undeletion_ends_a_fence` and the ledger in `stale_hosts.rs` in the manager's tests, `a_released_host_stays_out_however_the_access_changes`, and `an_admission_lifts_only_the_fences_that_it_names`.

**Cost.** A host needs `volume attach` after an undeletion, and again if a further fence comes before it has connected. That command waits for one report.
