# A guest with a `<hwuuid>` did not get its claims

**Found by** a reading of libvirt's hook, and then shown on a lab.

**How it showed.** The hook started a guest whose definition had a `<hwuuid>`, which libvirt knows from version 11.6. A tool wrote its disk before the guest had, which the lock should refuse. The write landed, and the guest was fenced.

**Cause.** libvirt passes the `<hwuuid>` as QEMU's `-uuid`. The hook announced the `<uuid>`, so the gateway never recognised the process.

**Fix.** The hook announces the `<hwuuid>` if there is one. Several guests may share that, and one process would then have been taken for them all. So the gateway also goes by QEMU's `-name`, if a guest with that uuid has been announced under it.

**Tests.** `guest_with_a_hwuuid_has_its_lock` and `guests_that_share_a_uuid_and_start_together_each_get_their_own_claims`. No test runs a libvirt that is so new. Its command line is known from libvirt's own test data.
