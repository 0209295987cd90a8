# QEMU could not open a backup's points after the 598th

**How it showed.** An independent test with outside tools made 610 points, and `qemu-img` said "File name too long".

**Cause.** QEMU joins each `../POINT/` to the path before it.

**Fix.** After 400 images in one chain, an update copies the volume whole. Keeping a volume's images in one folder would need no copy, but users rely on `POINT/VOLUME.qcow2`.

**Test.** `no_chain_is_longer_than_qemu_can_open`.

**Cost.** One whole copy in 400 points, for a folder that is never pruned.
