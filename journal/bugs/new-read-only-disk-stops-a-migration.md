# A read-only disk stops a migration

**Found by.** An independent test under libvirt. 0.4.0 does not have it.

**How it showed.** Once the volume of a `<readonly/>` disk had a new writer, `virsh migrate` and `virsh save` failed.

**Cause.** QEMU flushes that disk too, and `check_unfenced` fails every replaced grant, even one that never wrote.

**Attempt.** The gateway kept the disks that the hook leaves alone, and passed their flushes until the guest tried to write. Its test failed, and also hung on the build without it, for a cause that was not found. So it is not included, and the bug is open.

**Test.** `known_issue_the_flush_of_a_reader_fails_after_a_takeover`.

**Fix, in 0.5.** A guest's flush of a disk that it has neither claimed nor written passes. The test is `a_guest_migrates_after_its_read_only_disk_has_had_a_new_writer`.
