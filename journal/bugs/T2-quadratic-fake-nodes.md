# T2: The test that imports twelve thousand groups failed now and then on a busy machine

**How it showed.** `provisioning::twelve_thousand_groups_are_imported` failed in 6 of 17 runs of the manager's tests, because the import passed its limit of 20 s.

**Cause.** For every order that they applied, the fake nodes listed every founded layout of every node. That is quadratic in the number of groups, and it held the lock
that the fake nodes need in order to report. The manager was not at fault.

**Fix.** The fake nodes look up only the group that the order names.

**Test.** The same test, with the same limit and the same assertions. An independent review measured 2.1 to 2.4 s of CPU time for it, where it had taken 22.4 s.

**Cost.** None.
