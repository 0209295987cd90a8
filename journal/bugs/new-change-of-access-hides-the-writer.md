# New: after a change of access, a replaced client was not fenced

**How it showed.** An independent tester of the fixes to fencing found two cases with QEMU on real processes. In each, a replaced guest's write landed and the rightful writer got `EIO`.
1. `volume set --access exclusive` was repeated just after a promoted site's first write, and the survivor's gateway then recalled its guest's session.
2. A guest began to write while the volume was shared, and was cut off once it was exclusive. `volume unfence` was run for another host, which took over.

**Cause.** A new epoch of access has no writer until its first write. So the recalled session counted as replaced by nobody, and `volume unfence` kept the sessions of an earlier writer, and not those of the present one.

**Fix.** On an exclusive volume a recall is compared with the last writer of any epoch. While an epoch has no writer, lifting a fence keeps every lost session that is not fenced.

**Test.** `a_recall_is_fenced_in_a_new_epoch_that_has_no_writer_yet` and `nor_does_it_forget_one_that_began_while_the_volume_was_shared`.

**Cost.** After a change of access, a client that has lost a connection may need one more `volume unfence`.
