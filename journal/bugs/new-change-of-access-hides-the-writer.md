# New: after a change of access, a replaced client was not fenced

**How it showed.** An independent tester of the fixes to fencing found two cases with QEMU on real processes. In each, a replaced guest's write landed and the rightful writer got `EIO`.
1. `volume set --access exclusive` was repeated just after a promoted site's first write, and the survivor's gateway then recalled its guest's session.
2. A guest began to write while the volume was shared, and was cut off once it was exclusive. `volume unfence` was run for another host, which took over.

**Cause.** A new epoch of access has no writer until its first write. So the recalled session counted as replaced by nobody, and `volume unfence` kept the sessions of an earlier writer, and not those of the present one.

**Fix.** On an exclusive volume a recall is compared with the last writer of any epoch. Lifting a fence [keeps every lost session that is not fenced](new-unfence-forgets-the-writer.md).

**Test.** `a_recall_is_fenced_in_a_new_epoch_that_has_no_writer_yet` and `nor_does_it_forget_one_that_began_while_the_volume_was_shared`.

**Cost.** After a change of access, a client that has lost a connection may need one more `volume unfence`.

**What remains.** An independent tester of this fix found two cases. No fix of either has been tried. This fix stays, because the first was there before it, and the second loses nothing.
- A host that crashed while the volume was shared starts a new guest once it is exclusive. That takes the rank of the lost session, so its first write spares an older connection whose own first write is held up.
  One `volume unfence` used to end that, and it now takes two if another client is fenced. `known_issue_a_host_that_crashed_while_the_volume_was_shared_spares_an_older_connection` shows it.
- A client whose session the log missed while the volume was shared is fenced when it is recalled, by a writer from before that, however long ago it left. This fix caused that.
  `known_issue_a_recalled_client_is_fenced_by_a_writer_from_before_the_volume_was_shared` shows it.

That tester also ran the promise check's 15 scenarios on fencing, on `aba8a2f4` with seed 9202. All passed, with 500,866 requests.
