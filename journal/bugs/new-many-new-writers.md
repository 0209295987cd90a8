# New connections that keep beginning to write give the volume's other writers `EIO`

The fix of [L7](L7-closed-connection.md) caused this bug.

**How it showed.** In an independent review, a client of a shared volume connected, wrote a block and disconnected, in a loop, with no fault. With a pause of 0.3 s in the loop, another host's writes of 32 MiB over a link of 100 Mb/s all
failed. With 0.1 s, so did `nbdcopy` with requests of 8 MiB on a busy machine. With no pause, `nbdcopy`, `qemu-img` and `fio` all failed, even with writes of 4 KiB. No data was lost.

**Cause.** Each new writer changes the stamp, so a write that takes longer than the time between two of them was refused again and again. Each refusal needs a check of its client, and over TCP each check uses up one of the five or
seven bytes with which every reply begins. The check also failed for a client that did not read, within 3 s, all the replies that already filled its socket.

**Fix.** A connection that needs a third check before its write is answered first puts a **hold** on the stamp, in the log. A new writer that finds a hold waits before it changes the stamp: 0.25 s, or 1.5 s after a fourth check and 4 s after
a fifth. So a write has at least 5.75 s in which the stamp stands still. One change serves all the new writers that have waited for it, so none waits for more than 4 s. The connection that makes that change has its own client checked,
because the others rely on it. The log needs no clock for this, and a wrong wait cannot let a write land that would otherwise be refused.

Each refusal also wastes all of the write that is on its way, which is at least 1 MiB. So a write of 2 MiB or more holds the stamp from its first refusal, and one of 8 MiB or more for the whole 4 s. A connection releases its hold when its
writes have been answered, unless another holds the stamp too.

A client whose socket is full of replies now passes a check if it goes on taking them, or if its machine answers the kernel's probes of its closed window.

| Other design | Why not |
|---|---|
| Check with a TCP keepalive | A closed socket that still has unsent data answers it as an open one does. |
| Check with a byte of TCP urgent data, of which there is no limit | We tried it on Linux. A closed socket answers with a reset, and a client that has read all its replies never sees the bytes. But one that had a reply unread received 15 of 16 such bytes inside its stream, which corrupts its next reply. |
| Let the slow write reserve its place, and so need no stamp | It would give way to the new writer's writes, but could still land on a block that the new writer has read. |
| Trust the last check once the bytes are used up | A closed connection's write could land again. |
| Refuse only a write that overlaps what has been written under a newer stamp | A dead host's write could then land on a block that its replacement has read and not yet written. |
| Let a volume's stamp change only every second or two | Every program that connects to write something short would wait that long, even with no other writer. |

**Test.** `a_large_write_gets_through_a_stream_of_new_writers` in the end-to-end tests, `a_held_stamp_changes_only_for_a_new_writer_that_has_waited_and_that_change_serves_all` and `a_fenced_client_cannot_hold_the_stamp` for the log, and
`a_write_that_is_refused_again_and_again_holds_the_stamp_for_longer_each_time` and `a_large_write_holds_the_stamp_from_its_first_refusal_until_it_is_answered` for the gateway. `a_hold_ends_only_when_all_its_holders_have_released_it` covers the release. `a_client_that_takes_no_replies_passes_a_check_until_it_closes` covers a full socket.
We also ran `nbdcopy` with requests of 16 MiB and `qemu-img bench` beside one and four such loops, at 10 Gb/s and at 100 Mb/s. Three of the twelve runs failed before the fix, and none after it. No new writer waited for more than 2.2 s.

**Cost.** A connection's first write can wait for up to 4 s, which counts against its 10 s. Only a new writer ends a hold that several connections have asked for, so the first one after such a period waits too, however much later it comes.
The log has two new kinds of session change, and the fence state two more fields.

**What remains.** Beside a stream of new writers, a large write wastes a window of data at its start and again every 4 s. Over a link of 20 Mb/s, one that took 7.2 s alone used to fail, and now takes 8.4 to 8.6 s. One that needs more than about 7.5 s alone
still fails there. Each check can take 40 ms, so such a stream also slows the other writers.

Some such limit follows from the fix of L7. A write may land after a new connection's first write only if its client has been checked since that connection began, and NBD allows six checks before a reply. So in 9 s only six batches of new writers
can begin. Either the slow write fails, or a new writer waits about 2 s and fails if its own write is that slow. Without the checks a closed connection's write lands on an acknowledged one, which is worse.
The kernel probes a closed window ever more rarely, so a host that has read no reply for more than about 6 s can still fail a check, [though only for a write that has begun](new-unread-replies-fail-a-check.md).
`known_issue_a_client_that_is_there_passes_any_number_of_checks` shows the limit on checks.

**Review.** An independent review followed holds through repeated requests, refusals and changes that race, and found no way for one to let a write land. The tests fail without the holds, and without the check of a full socket.
Over a link of 20 Mb/s, a loop of new writers added about 2 s to a large write. One that took 6.4 s alone succeeded, and one that took 7.2 s alone failed. The review therefore listed the remainder as a known issue again. A second review read the early holds and their release, and ran writes of up to 32 MiB beside new writers. None failed. A new writer waited up to 4.2 s, since one that has met a hold waits it out even if it is released.
The probes for [writes that were held up](L7-closed-connection.md#writes-that-were-held-up) count as checks too, so a write that has had three of those skips the hold of 0.25 s.
