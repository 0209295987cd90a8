# A guest with no volume is forgotten after an hour

**Found by.** An independent test under libvirt. It moved the gateway's clock, and did not wait. 0.4.0 has it too.

**How it showed.** After `blockcopy --pivot` to a volume, a stray writer overwrote an acknowledged block and fenced the guest.

**Cause.** `Guests::sweep` drops a guest whose process has not connected in an hour.

**Attempt.** Only the claims expired, the hook announced every guest's end, and the oldest entries gave way above half the bound. Its unit test passed, but it had no review or full run of the tests. So it is not included, and the bug is open, with no test.

**Fix, in 0.5.** The gateway [looks for its process](../when-a-guest-claims.md) first. The test is `a_guest_that_has_opened_no_disk_is_kept_for_as_long_as_it_runs`.
