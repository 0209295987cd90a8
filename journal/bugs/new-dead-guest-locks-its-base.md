# A dead guest's lock blocks its successor's commit

**Found by.** An independent test under libvirt. 0.4.0 has it too.

**How it showed.** A hypervisor died while its guest had an overlay. At the new host, `blockcommit` failed.

**Cause.** The hook leaves bases alone, and `check_free` lets only an unclaimed lock yield.

It is open, with no attempt and no test.
