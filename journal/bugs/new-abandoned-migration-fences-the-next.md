# An abandoned migration fences the next

**Found by.** An independent test under libvirt. 0.4.0 has it too.

**How it showed.** A stalled gateway woke during a later migration to another host. That migration succeeded, and all the guest's writes got `EIO`.

**Cause.** The late hook's handover displaces the connected heir in `promise_to`, which keeps only one.

It is open, with no attempt and no test.
