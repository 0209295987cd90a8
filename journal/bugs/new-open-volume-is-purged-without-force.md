# A volume that a guest was writing was purged without `--force`

**How it showed.** An independent test of the clients cut a gateway from the manager. `volume delete --purge` then erased a shared volume that was being written there. It did the same to an idle guest's disk after a restart of its gateway, since QEMU reconnects only at its next request.

**Cause.** Only the log spoke for a silent gateway, and only of holders. It has none for readers, for writers without a seat, or for a guest that has not written since its migration.

**Fix.** Every holder and heir that the log has as connected counts, whatever its gateway says. So does a silent gateway's last report. A purge also needs `--force` if the volume is attached to a silent gateway. A plain deletion does not, since it can be undone, and one hypervisor that is off would otherwise teach operators to force every deletion.

**Tests.** `a_volume_that_a_silent_gateway_may_be_serving_is_deleted_only_by_force`, and `a_holder_needs_force_until_the_log_has_seen_it_leave`, which replaces a test that demanded the second fault.

**Cost.** Those deletions need `--force`. A rename after a hypervisor's crash first needs `volume release`.
