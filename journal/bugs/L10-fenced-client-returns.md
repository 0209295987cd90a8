# L10: a fenced client takes its volume back, and the rightful writer is fenced

**How it showed.** In six ways, an old client's write landed on an exclusive volume over the new writer's acknowledged one, and the new writer then got `EIO`.

**Cause.** A connection that matches no lost session gets the newest rank, so each way of forgetting a lost session defeated the fence.

**Fix.**

| The way | What was forgotten | Now |
|---|---|---|
| A firewall reset QEMU's connection | A reset counted as a close by the client. | A session is dropped only after a close with nothing unanswered, and over TCP only after `NBD_CMD_DISC`, or if it wrote while a newer client that is still there was connected. Without that exception, a guest whose source was killed after a migration could not migrate back. |
| A client closed after a refusal, connected again and resent | The same. | A connection whose last write failed counts as lost however it ends. |
| `qemu-img info` ran after a gateway's restart | The probe took the lost session's place, and closed it. | A new session only copies the rank. The lost one stays until the new one writes. |
| The volume became exclusive while a gateway was down | Connections to a shared volume had no session. | A connection registers a session when it begins to write, on a shared volume too. |
| The same, before the connection had written | The same. | It registers when it opens, too. The handshake does not wait for that. |
| The same, on a volume with over 16 connections through that gateway or 64 in all | Readers had no room in the table. | They share one session without a name, listed as host `*`. If one of them is lost, every client of that gateway counts as that one. |
| The same, for any connection beside 64 writers at that gateway | The gateway's share of the table had no room for that session either. | That session may exceed the share (`a_writer_that_its_gateway_had_no_room_for_is_fenced_if_it_is_lost`). |
| The same, on a volume with 256 sessions | The table had no room for that session at all. | One more session stands for such connections of all gateways, listed as `* at any gateway`. A lost session that is recalled, or that the manager names after a promotion, goes to one of these two if it has no room. |
| The same, beside 64 connections that waited for their registration | The gateway neither registered nor saved the connection. | It saves it. If it is lost, the gateway recalls a stand-in, which counts for all its clients. |
| A gateway had lost sessions of 32 other clients of the volume since | It dropped the oldest from its list. | A stand-in with a new id takes its place. |
| A guest was started on a survivor, which was then lost | A new session of the same writer made no takeover, so the manager saved nothing. | A session that the last takeover does not list makes another. |
| The same, before the manager had heard of the guest | Only the survivor's log had the session. | The gateway recalls it, as described below. |
| A reader connected to a shared volume during an outage, and its gateway died | The log never got the registration. | The same. |
| A proxy closed an idle connection while the volume was shared | Any close counted as the client's. | One without `NBD_CMD_DISC` counts as a loss if the last request is 5 s old. |
| A host tried a second gateway, closed that connection and went back | Nothing, but the abandoned connection was the newer. | Its write has [an old stamp](L7-closed-connection.md). |

A gateway saves the sessions that their clients have not closed in the file `sessions-2`, each with its id and the epoch of access in which it connected. No handshake and no write waits for that.
A lost session stays in that list, since a promotion may give up whatever the log has recorded of it. The gateway recalls a volume's lost sessions when it restarts, when it loses another, and in the entry that opens a session.
The log remembers the ids of the sessions that have ended, so it ignores the recall of one that it has had, even if `volume unfence` has dropped it. If it still has that session as open, it marks it as lost.
It adds any other as lost, if that was never logged or the group has ever been promoted. It fences it if another client made the last takeover, in the session's epoch or a later one.

**Test.** In `crates/protocol/src/types/fence/tests.rs`: `a_connection_that_only_reads_does_not_hide_a_client_that_was_lost`, `a_promoted_log_recognises_a_later_session_of_the_same_writer`, `a_reader_that_the_log_had_no_room_for_is_fenced_if_it_is_lost` and
`a_writer_of_a_shared_volume_that_was_lost_is_fenced_unless_it_has_come_back`. In `crates/twinsite/tests/end_to_end/fences.rs`: `so_is_one_that_closes_its_connection_after_a_refusal`,
`so_is_one_whose_connection_ended_without_a_goodbye`, `so_is_one_whose_proxy_closed_its_idle_connection_to_the_shared_volume`, `so_is_one_that_lost_a_connection_to_the_shared_volume_before_it_had_written` and `so_is_one_whose_gateway_was_down_when_the_volume_became_exclusive`.
For the recall, that file has `a_writer_that_only_the_lost_survivor_knew_does_not_take_the_volume_back` and `nor_does_a_reader_whose_gateway_died_before_the_log_had_heard_of_it`.
The protocol's tests have `a_session_that_a_promotion_has_given_up_is_recalled` and those that follow it. The simulator's gateways recall nothing.
So `no_replaced_guest_writes_and_the_last_writer_goes_on` runs the log through 20,000 random histories of guests, readers, losses, restarts, changes of access, unfences and promotions.
The test after it runs 500 more with a full table and with stand-ins. `so_is_one_that_a_full_table_had_no_room_for` was the known issue, and the two tests after it cover restarts, recalls and stand-ins.
The gateway's part has `a_new_stand_in_takes_the_place_of_each_client_that_is_pushed_out` and `connections_that_have_no_room_to_register_are_saved_and_recalled_if_they_are_lost`.

**Cost.** `volume unfence` is needed more often: before a guest returns to a host where it was killed, or where it got an error as a fenced writer. So it is after a volume has become exclusive, for a client that had
lost a connection to it without writing, and for every client of a gateway that had lost a reader with no name in the table. A guest that was killed while it was idle counts as lost too. A connection to a shared volume costs two more log entries, or three if it writes.
Each connection that writes to an exclusive volume costs a change of the catalog.
A gateway rewrites one file in the background when connections open or close. A lost connection costs one more log entry, and so does each client and volume when a gateway restarts.
A gateway that dies between a clean close and its save recalls that session too. If it was never logged, or the group has been promoted, its client may then need `volume unfence`.
A gateway keeps 32 lost sessions for each volume, and they make the entry that opens a session longer by some 15 bytes and a name each. The log keeps 128 ids for each gateway and volume, and 512 for a volume.
In a group that has been promoted, the recall of a session whose id has been pushed out may cost one `volume unfence`. So may that of a session which only the lost survivor had, even if its client had reconnected there and closed cleanly,
or if the command was given before the recall. `volume list` shows such a fence only once that gateway has restarted, or has opened or lost a session.
If a connection is lost that a full table had no room for, the next takeover keeps out every client but the writer until `volume unfence`.
In a group that has been promoted, each client that a gateway drops from its list may cost that gateway's other clients a `volume unfence`. A refused client can push out another, so it may take several, and [clients that keep changing their address may never get in](new-unfence-lets-no-new-client-in.md).

**What remains.** In each of these the log sees the same entries as in a history in which the write must succeed.
- A fenced client closes with no write failed or unanswered, or leaves its connection open and [still answers on it](new-reset-at-the-host.md), and connects again. A guest that migrates back does the same.
- A host leaves a newer connection open with its first write unanswered, and writes through an older one. In a live migration the source writes and then the destination.
  The test is `known_issue_a_host_that_goes_back_to_an_older_connection_is_overwritten_by_its_newer_one`.
- A proxy closes the connection of a guest that had written while another client's newer connection was open, and the guest connects again. A migration whose source is killed, and that then goes back, does the same.
  The test is `known_issue_a_writer_whose_proxy_closed_beside_a_newer_connection_takes_the_volume_back`.
- Another host without a certificate writes and closes at the gateway where a client was lost. The lost client itself might have done that.
  The test is `known_issue_a_client_whose_place_another_has_taken_takes_the_volume_back`.

A proxy may also close a connection within 5 s of its last request, while the volume is still shared. Its session is then dropped, so its client is not recognised once the volume is exclusive. We tried counting every such close as a loss. But many programs close without
`NBD_CMD_DISC`, and the gateway receives the same from them. A guest could then not move to a gateway that one had used, and the audit's `fenced_writers` failed, so we undid it.
No rule can tell these two histories apart. In both, a client writes and reads the shared volume through gateway A, and the gateway then receives a FIN with nothing unanswered. The volume is made exclusive, a host writes through gateway B,
and a client with the first one's name connects to A and writes.
1. A program had finished and closed its socket. The guest at B has now migrated to that machine, so the write must land.
2. A proxy had closed the connection. The old guest has now reconnected, so the write must be refused.

The gateways receive the same bytes at the same times, and the operator gives the same commands. A longer or shorter limit than 5 s only moves cases from one error to the other.
The test is `known_issue_a_client_whose_proxy_closed_while_the_volume_was_shared_takes_it_back`.

Two more stay if the gateway has nothing to recall, because it has lost its folder or died before the save. No disk that is left then knows of the connection.
In one history the client had connected, and its reconnection must be refused. In the other it had not, and it is the destination of a migration, which must write. Every process that is left has the same state in both.
Only a wait for one more disk before the handshake or the first write would make them differ, and that disk may be lost too.
- The manager may not have saved a takeover when the survivor is lost. The promoted log then has nothing to tell that writer from the destination of a migration. If a first write waited for the manager, no guest could be restarted on a survivor
  that has lost the manager with the other site, which breaks P6. We tried the other way: after a promotion and until `volume unfence`, the log fenced each new client once another had written.
  That passed the test below. But with real processes, a guest that was restarted after a later loss of its site got `EIO`, although the group had been in sync again. Every exclusive volume would have needed the command, so we undid it. The witness could save takeovers as it saves a survivor's position,
  which would close the case unless the witness is lost too. That has not been built: it needs a list of sessions for each volume in the witness's record, and a way from there to the promoted log. The test is `known_issue_a_writer_that_only_the_lost_survivor_knew_takes_the_volume_back`.
- A connection to a shared volume that has never written has no session if its gateway dies before the log has recorded it, as during an outage. The log then sees the same entries as if that client had never connected, and now migrates to that gateway.
  The handshake would have to fail, or wait for the gateway's disk, which may be lost with it. The test is `known_issue_a_reader_that_the_log_never_heard_of_takes_the_volume_back`.

An independent tester of the fixes to fencing found two holes in 05b4abc4, on real processes. In both, the survivor's QEMU took the volume back after a promotion.
- Any lost session of the client made the log ignore a recall, even that of a reader. A first fix marked the sessions that were lost before the promotion, but one that was open then still hid a recall.
  The recall now names its session. The tests are `a_session_that_was_lost_before_the_promotion_does_not_hide_a_recalled_one`, `a_session_that_was_open_at_the_promotion_does_not_hide_a_recalled_one` and `a_recall_does_not_fence_the_destination_of_a_migration`.
- The gateway dropped a lost session from its list once the close was committed, even if only the survivor had it. It now keeps it. The test is `nor_does_a_writer_whose_loss_only_the_survivor_recorded`, on real processes.

The same change closed three relatives.
- The promoted log had the session as open, because only the survivor had recorded its loss, so the reconnection passed for a new client (`a_loss_that_only_the_survivor_recorded_is_recalled_when_a_session_opens`).
- A `volume unfence` ended all recalls until the next promotion, even one that was meant for another host (`an_unfence_does_not_let_in_a_client_that_has_yet_to_be_recalled`).
- A session that was recalled while the volume was shared was not fenced, although it had been replaced. The random histories found that (`a_client_that_is_recalled_while_the_volume_is_shared_stays_replaced`).

It is part of wire version 16 and folder format 12.

An independent tester of that change found that four later connections of the guest's host still hid it, if all were open when the gateway died. The next run kept only a client's newest four sessions, so the survivor's QEMU took the volume back.
It now keeps all those of an exclusive volume until it has recalled them, which may take two more log entries. The test is `nor_does_one_whose_host_has_made_other_connections_since_the_promotion`, on real processes.

**Review.** An independent review refuted one case that had been listed as impossible: [a reset that reaches only the host](new-reset-at-the-host.md). By reading, it found the proxy that closes a connection to a shared volume. A second read the registration of readers,
reran four of the cases, and moved QEMU between the sites on a volume that `nbdcopy`, `fio` and QEMU had used while it was shared. No rightful host was fenced. `fio` closes without `NBD_CMD_DISC`, so it counts as lost on an exclusive volume.
A third read the session without a name, and found that a reader which was registered twice could stay in it after its close, and so have its gateway's clients fenced (`nor_does_a_reader_that_took_the_last_room_and_was_registered_twice`).
That is fixed. It ran the migrations of guests and the audit's `fenced_writers`, and moved a writer to a gateway that `nbdinfo`, `nbdcopy`, `qemu-img` or `fio` had used. None was refused.
The tester of the recall by id also ran random migrations, crashes and reconnections on 24 volumes, among restarts of gateways and promotions.
