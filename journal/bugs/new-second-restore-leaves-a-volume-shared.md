# A restored volume came back shared

**Found by** an independent test of the operator's commands.

**How it showed.** One restore was started twice, and the second run was killed. The first succeeded, but an exclusive volume was shared, so a replaced guest's write landed.

**Cause.** The second run took the draft for an interrupted one, and shared it in order to write. The first had set its access already, and read back only the data.

**Fix.** A restore checks the access after the rename, when no other run can reach the volume, and sets it again if need be.

**Test.** `a_restored_volume_has_its_access_although_a_second_run_has_shared_its_draft`.
