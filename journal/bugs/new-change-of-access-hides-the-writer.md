# New: after a change of access, a replaced client was not fenced

**How it showed.** An independent tester of the fixes to fencing found two cases with QEMU on real processes. In each, a replaced guest's write landed and the rightful writer got `EIO`.
1. `volume set --access exclusive` was repeated just after a promoted site's first write, and the survivor's gateway then recalled its guest's session.
2. A guest began to write while the volume was shared, and was cut off once it was exclusive. `volume unfence` was run for another host, which took over.

**Cause.** A new epoch of access has no writer until its first write. So the recalled session counted as replaced by nobody, and `volume unfence` kept the sessions of an earlier writer, and not those of the present one.

**Fix.** On an exclusive volume a recall is compared with the last writer of any epoch. Lifting a fence [keeps every lost session that is not fenced](new-unfence-forgets-the-writer.md).

**Test.** `a_recall_is_fenced_in_a_new_epoch_that_has_no_writer_yet` and `nor_does_it_forget_one_that_began_while_the_volume_was_shared`.

**Cost.** After a change of access, a client that has lost a connection may need one more `volume unfence`.

**An older connection was spared.** An independent tester of this fix found that a host which crashed while the volume was shared may start a new guest once it is exclusive. That took the rank of the lost session,
so its first write spared an older connection whose own first write was held up. A reader that had been killed [did the same](new-lost-reader-spares-the-former-writer.md).
Each session now records when its client first lost one. The write that makes it the volume's writer fences the sessions that other clients opened between that loss and its own opening.
A destination that connected before its source lost the connection is still spared. The tests are `a_host_that_crashed_while_the_volume_was_shared_spares_no_older_connection` and the one after it.

That costs one more number for each session, in wire version 16 and folder format 12. A migration fails if its source has not written since the volume became exclusive, or since another client did, had lost its connection
before the destination connected, and then writes.
An independent tester showed with QEMU that this holds even if the source had reconnected before the destination connected, and lost that connection too. That migration had worked before this fix.
The test is `known_issue_a_source_that_has_yet_to_write_and_had_reconnected_fences_its_destination`.

**An attempt to spare that destination failed.** Each lost session recorded the times in which its client had been connected, and a new writer spared the sessions that were opened in those times.
The destination then took over, and the random test of the table passed, because its oracle lets a guest that has yet to write take over. But a replaced guest's write landed again, as it must with any fix.
In two histories the client at A loses a session and opens another, a client connects at B, A loses its second session, opens a third and writes, and then B's first write arrives.
- In the first, an idle guest at A has reconnected twice and then migrated to B, so the write should land.
- In the second, A's guest has crashed, and a reader was running there when the guest was started at B. That guest froze with its first write held up, the reader was killed, and a new guest at A has replaced it.
  The write must be refused, or it overwrites what the new guest has saved.

The gateways receive the same in both. The refusal stays, because it loses no data. `a_reader_that_was_killed_on_a_crashed_host_spares_no_older_connection` plays the second history, and failed with the attempt.

**The simulator's check** that no host is fenced without a reason at first accepted any write through a gateway that had ever lost a connection before, unless that was certainly the writer already. An independent tester found that too wide.
The write must now be the first of its connection, and not be fenced itself. The loss does not count if its session was fenced or closed unused, or if a connection that wrote has taken its place.
The check still excuses the known issue, in which the client was connected again when the refused connection opened. `--strict` counts that as a failure. Without it, 4,000 seeds of `lost-takeovers` and 2,000 of `mixed` pass.

**A client was fenced by a writer that had left.** The first fix caused this. A client whose session the log missed while the volume was shared was fenced when it was recalled, by a writer from before that.
A recall now carries the epoch in which its connection was made, and only a takeover in that epoch or a later one fences it. The test is `a_recalled_client_is_not_fenced_by_a_writer_from_before_the_volume_was_shared`.

**What remains.** A client that is the volume's writer already still spares those sessions: `known_issue_a_new_guest_on_the_writers_host_spares_an_older_connection`. In two histories the writer at B loses its connection, a client connects at A,
the client at B connects and writes, and then A's first write arrives. In the first, B's guest had crashed, and the guest at A was frozen and has been replaced by a new one at B, so the write must be refused.
In the second, B's guest was idle when its connection was lost, reconnected only for its next request, and has now migrated to A, so the write must land. The gateways receive the same in both.
If the host at A has gone instead, its write has [an old stamp](L7-closed-connection.md).

The tester of the first fix also ran the promise check's 15 scenarios on fencing, on `aba8a2f4` with seed 9202. All passed, with 500,866 requests.
