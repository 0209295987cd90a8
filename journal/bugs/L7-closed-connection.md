# L7: a closed connection's write lands over a newer, acknowledged one

**How it showed.** On a shared volume, a host closed its connection with a write unanswered, and the block was rewritten through the other site. The old write landed last in three ways. The gateway was cut off from the nodes, and the
host had sent `NBD_CMD_DISC`. The gateway was cut off briefly, and had sent the write before the host left. Or the host was cut off from the gateway, and its kernel delivered the write 9 s later.

**Cause.** A write's expiry starts when the gateway sends it, and nothing checked that its host was still there. After `NBD_CMD_DISC` the gateway went on sending for 9.2 s.

**Fix.** There are two parts.

1. The requests of a client that has closed its socket are dropped, and those under way are not sent again. A client that has only stopped sending, as libnbd's `nbd_shutdown` does, still has them carried out.
2. Before a connection's first write, its gateway gives the volume a new **stamp** in the log (`types/fence/stamp.rs`). Every write carries a stamp that was current before its client was last known to be there, and the log refuses any
   other. The gateway then checks the client, and sends the refused parts again only if it still waits. So a write that lands after a new connection's first write was awaited after that connection had begun, and the two are concurrent.

Both need to know whether a client is there. A Unix socket shows that. Over TCP the server sends one byte of its next reply early, which an open socket acknowledges and a closed one answers with a reset (`transmission/probe.rs`).

| Other design | Why not |
|---|---|
| Make a first write wait 1.5 s, until older writes have expired | It misses writes that are held up before the gateway. |
| Fence a gateway in the log when it loses its nodes | The host has moved before the nodes notice, and it misses the same writes. |
| Refuse a write if any overlapping one has been applied since its client was checked | Blocks that both sites write 20,000 times a second would be refused nearly always. |
| Let the first write itself change the stamp | Under load, first writes are spread over seconds, and each would make all others cross the link again. |

**Test.** `a_close_abandons_the_writes_before_it_even_after_a_disconnect` and `a_client_that_waits_after_a_disconnect_has_its_requests_carried_out` in `crates/io/nbd/tests/server/hangups.rs`,
`a_write_that_a_new_writer_has_overtaken_lands_only_if_its_host_is_confirmed` in `crates/protocol/src/gateway/router/tests.rs`, and `a_write_with_an_old_stamp_is_sent_again_only_while_its_client_is_there` in the gateway's backend.
In the simulator's `failovers` hosts leave writes behind and change the stamp, which catches the planted bug `IgnoreStamp`. They put no holds on it.

**Cost.**
- A connection's first write takes one more round trip and log entry. Each write carries up to 5 more bytes.
- When a connection begins to write, each other connection to that volume is checked once, at its next write. Over TCP that takes a round trip to the host, or 40 ms if the host delays its acknowledgement. Writes under way are sent twice.
- A write gets `EIO` if its host's machine does not answer that check within 3 s. A stream of new writers used to cause errors too, and now [has to wait](new-many-new-writers.md) instead.
- A client that sends writes and `NBD_CMD_DISC`, and closes without reading the replies, can no longer count on those writes. None of them was acknowledged.

## Writes that were held up
A stamp changes only when a connection *begins* to write, so it does not protect one that was writing already, as under multipath. A host was cut off, sent a write, closed, and rewrote the block by its other connection. When the cut healed,
however much later, its kernel delivered the old write, which landed.

**Fix.** Two more checks use the same probe, whoever else writes.

1. The server takes a write only from a client that it has seen in the last 0.1 s, which is half of TCP's shortest retransmission timeout. A busy client is seen all the time, because its machine acknowledges replies
   (`transmission/sightings.rs`). Any other is probed first, and again if its answer or the payload is slow to arrive. A silent client is waited for, unless a newer connection to the export has opened: then it is disconnected after 3 s.
2. A write that has waited through an outage between the gateway and its nodes is sent only after another check (`GatewayOutput::CheckHost`). The host's close may have been lost in the same outage.

**Test.** `a_write_that_a_cut_has_held_up_at_its_host_does_not_land_on_a_running_connection` and `nor_does_one_that_a_cut_has_held_up_at_its_gateway` in the end-to-end tests, `a_write_that_follows_a_silence_waits_until_its_client_has_been_seen` and
`a_silent_client_with_a_write_waiting_gives_way_to_a_newer_connection` in `hangups.rs`, and `a_write_that_has_waited_through_an_outage_is_sent_only_if_its_host_is_still_there` in the protocol crate.

**Cost.** Over TCP, a write that follows 0.1 s without a reply takes a round trip to its host longer. On a very busy machine the median of such writes went from 2.9 ms to between 4.3 and 5.6 ms, and that of writes in a loop stayed at 2.1 ms.
While replies stall, a connection's further writes wait for the next one. A write whose host is cut off for 8 s just after sending it gets `EIO`.
Hosts now often get the first byte of a reply early. A host that takes over 0.1 s to answer a probe gets a second.

A delayed acknowledgement seldom adds to that, because Linux sends it as soon as the client reads the byte. We timed 20 lone writes of 4 KiB for each case, over loopback on a busy machine. These are the medians.

| Client | After a pause of 50 ms, so unprobed | 120 or 150 ms | 500 ms |
|---|---|---|---|
| `qemu-io` | 2.8 ms | 4.4 ms | 2.7 ms |
| `fio`, with libnbd | 2.5 ms | 3.9 ms | 2.6 ms |
| One that reads with `MSG_WAITALL`, as the kernel's client does | 2.3 ms | 3.4 ms | 2.4 ms |
| One that reads nothing until a whole reply has come | 2.1 ms | 52 ms | 2.4 ms |

## Checks that passed too easily
Reviews found four more ways by reading.

| The way | Now | Test |
|---|---|---|
| A client passed unprobed once three bytes of its next reply had been used. | Every check needs an answer of its own. If no byte is left, the write waits for a reply to be sent, or fails. | `earlier_checks_do_not_vouch_for_a_client_however_many_there_were` |
| So did one whose window had been closed, however long ago. | Only a report of the last 0.1 s counts. | `nor_does_a_window_that_was_closed_when_its_machine_was_last_heard` |
| A second answer counted however late it was, so two cuts in a row let a write through. | It counts only if the client's machine was never silent for 0.25 s meanwhile. Both limits are raised by the path's shortest round trip. | `a_client_whose_answers_are_held_up_by_two_cuts_in_a_row_is_checked_a_third_time` |
| A promotion took the stamp back to one that the lost survivor had replaced. | The first entry after a promotion changes every stamp. | `a_promotion_does_not_bring_back_a_stamp_that_the_survivor_had_replaced` |

**Cost.** A write gets `EIO` if six answers in a row are late. A host that reads no replies has its further writes wait for the kernel's next probe of its window. After a promotion each connection is checked once.

## Writes on their way to the log
A write that the gateway had rightly taken could be overtaken between there and the log. The [marks and reservations](L13-failed-write-lands-late.md) now order every write before any that is logged after it was sent, or refuse it.
A gateway that has seen the close does not send it again. One that has not, and has not seen the host for 0.1 s, checks the host first.

**Test.** `nor_does_the_write_of_a_closed_connection_that_was_on_its_way_to_the_log` holds a write up at each of its stages, on a block that the other site keeps rewriting.
`a_write_that_was_overtaken_while_it_was_held_up_is_sent_again_only_if_its_host_is_still_there` covers the check.

**Cost.** A write that is overtaken after 0.1 s may wait for a probe. That happens only until it has had two checks, so that a slow, large write keeps the rest for changes of the stamp.

## Writes that wait for their turn
An overloaded gateway can keep a write for 8 s before it sends any of it. A close that was lost meanwhile did not stop it.

**Fix.** A write that has waited for more than 0.1 s has its host checked when its first turn comes, unless it has been checked already.

**Test.** `a_write_that_has_waited_in_its_gateway_is_sent_only_if_its_host_is_still_there`.

**Cost.** Such a write may use one more of its connection's few checks, and take a round trip to its host longer. A connection that has just had a reply needs no probe.
So [fewer restarts used up the checks](new-rolling-restart-uses-up-checks.md#queued-writes), and large writes got `EIO`, until structured replies were given a sixth. We kept the fix, because the bug lost data: a tester's old write landed in 6 tries of 6 without it, and in none with it.

**The attempt at the rest.** We also built a check before every part that has waited for 0.1 s. Over a link of 100 Mb/s, a write of 32 MiB by `qemu-io` then failed three times in three, because its five checks were used up. Without that it takes 2.8 s.
So the later turns of a write are not checked.

## The attempt at a complete fix
What is left is a write that the gateway sends after the close, which has not reached it. A complete fix has to probe the client for every write that follows another connection's to the same block, because of these two histories.
In both, host A acknowledges a reply, B then writes block X and is answered, and a write of X by A reaches the gateway. In the first, A issued it after B's answer, so it must land. In the second, A issued it earlier and closed, the close
is still on its way, and B wrote because of the close, so it must not. Only an answer from A's machine tells them apart.

The best design that we found keeps the recently written extents in the log. The log refuses a write that overlaps one from another connection since its client was last seen. The gateway probes the client once, and sends the write again. The log then
orders it *before* any overlapping write that has come since the refusal, by leaving those sectors out (Thomas's write rule). So no write is refused twice, and the shared journal gets no errors.

We built its first step, a probe for each write, and gave the rest up when we had measured that. With one host at each site writing one block in a loop, the median write went from 2.1 to 52 ms, in each of two runs.
Linux delays the acknowledgement of a lone byte by 40 ms on a connection that alternates requests and replies, and NBD has no message that a client must answer. Nearly every write to a shared journal follows one from the other site, so each would
take that long, and cross the link twice. The journal could then not be written 20,000 times a second, which is what the system is for. The table of extents is bounded too, so every volume with two writers would pay the same whenever it overflowed.

**What remains.** *An old client that never closes* cannot be refused on a shared volume. In one history, host A is frozen with a write in its queue, is replaced by B, and sends the write when it is thawed. In the other, A is a second legitimate
writer, and issues that write at that moment. The gateway receives the same bytes at the same times, A's kernel acknowledges probes in both, and the second write must succeed. Only the operator knows which it is, and says so by `volume detach`
or exclusive access. A proxy that keeps its own connection open looks the same.

A closed connection's write can still land on that of a connection which had written before the close, if the newer write is logged before the gateway sends the old one, and the close has not reached the gateway by then.
The gateway may have taken it within 0.1 s of last seeing the client, which `known_issue_a_write_that_a_very_short_cut_has_held_up_is_taken` shows. Or it has had its first turn, and waits again with no outage, for a window or because it expired in a node's queue,
which `known_issue_the_rest_of_a_write_that_has_begun_is_sent_without_a_check` shows. A check before each such sending [fails large writes](#writes-that-wait-for-their-turn).
Such a write is dead 10 s after the close. Once a first answer has been late, the 0.1 s are 0.25 s, or as long as a queue on the path holds the next answer while other packets keep arriving.

**Review.** An independent review ran `nbdcopy`, `qemu-img` and `fio` beside a stream of new writers, and the early bytes confused none of them. It found the errors above, and that [a fenced client could cause them](new-fenced-client-changes-stamp.md).
It agrees that a client which never closes cannot be refused. The write of a closed connection that lands on an established writer's is not impossible to prevent, only costly, so it is an open bug.

A second review tried the checks for writes that were held up, and found that a cut can hold up the *answer* to a probe. That answer arrived seconds later, with the writes of a client that had closed, and they landed in three runs of three.
An answer now shows only that the client was there when the probe was sent, so a late one leads to a second probe (`a_client_whose_answer_to_a_check_is_late_is_checked_again`). None landed after that.
A client also passed once its third byte had been sent, answered or not. It must now acknowledge that byte (`a_client_must_answer_its_last_routine_check_too`).
It also found that TCP's tail loss probe sends a write again within milliseconds. With a cut of about 15 ms the old write still landed in 25 runs of 60, and with one of 0.13 s in none. Only a probe for every write would prevent that.
It could not refute either pair of histories: a segment that is sent again carries the latest acknowledgement and timestamp, so TCP does not show when a write was issued.
`nbdcopy`, `fio`, QEMU with TLS and a client of simple replies had no error beside new writers while a node was killed and restarted. The kernel's client was not run.

A third review tried those two fixes, and found that the second had caused a bug. A client that passed by an old acknowledgement of its third byte counted as seen at that moment, so for 0.1 s its next writes were taken from a silent machine.
There is [no such check any more](#checks-that-passed-too-easily).

A fourth review ran `nbdcopy`, `fio`, `qemu-io` and a client of simple replies against that change, with and without TLS, beside new writers and while a node was killed and restarted. It also ran the guests, the kernel's client among them.
None had an error or read wrong data. It only read the change of the stamp at a promotion.

A fifth saw the two tests of [writes on their way to the log](#writes-on-their-way-to-the-log) fail without that change. It sent bursts of contended writes over links of 5 to 40 Mb/s, to use up a connection's checks. No write failed.
