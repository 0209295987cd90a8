# A process outlived the package's removal

**Found by.** CI, in which `the_package_deploys_as_documented_and_its_units_have_no_privileges` failed once. That run's output for this test is lost, so the cause below is the only one that could be staged, and not a proven one.

**How it showed.** After `dpkg --purge twinsite`, `pidof twinsite` named a process.

**Cause.** A gateway that stops leaves [a process which holds its sockets](../restarts-are-not-felt.md) for 2 s, and its unit lets that one live. The test passed only if the rest of the removal took the emulated guest longer than that, so it failed on a fast machine.
The first guess was the opposite, that a busy machine had cost the guest's nodes their leases. But it passed twice with a load of 80 on 32 cores, where each of its four CPUs had a quarter of a core.

**Fix.** The package's `prerm` waits until the gateway's unit has no process left.

**Test.** The same one. Its guest now has one CPU, and a clock that counts instructions while it computes, so the guest is equally fast on every machine. Without the fix it then failed in both of two runs.
No load can cost the guest's nodes a lease any more, and beside that load the test took 180 to 290 s in place of 425. It also waits for the gateway and the witness before it creates a group.

**Cost.** Removing the package takes up to 2 s longer.
