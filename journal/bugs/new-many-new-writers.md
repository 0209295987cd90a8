# New connections that keep beginning to write give the volume's other writers `EIO`

This bug is open. It came with the fix of [L7](L7-closed-connection.md), which lost data and so was worse.

**How it showed.** In an independent review, a client of a shared volume connected, wrote a block and disconnected, in a loop, with no fault. With a pause of 0.3 s in the loop, another host's writes of 32 MiB over a link of 100 Mb/s all
failed. With 0.1 s, so did `nbdcopy` with requests of 8 MiB on a busy machine. With no pause, `nbdcopy`, `qemu-img` and `fio` all failed, even with writes of 4 KiB. No data is lost.

**Cause.** Each new writer changes the stamp, so a write that takes longer than the time between two of them is refused again and again. Each refusal needs a check of its client, and over TCP each check uses up one of the five or
seven bytes with which every reply begins. The check also fails for a client that does not read, within 3 s, the replies that already fill its socket.

**Fix.** There is none yet. These were considered, and none was built.

| Design | Why not |
|---|---|
| Check with a TCP keepalive | A closed socket that still has unsent data answers it as an open one does. |
| Trust the last check once the bytes are used up | A closed connection's write could land again. |
| Refuse only a write that overlaps what has been written under a newer stamp | A dead host's write could then land on a block that its replacement has read and not yet written. |
| Let a volume's stamp change only every second or two | Every program that connects to write something short would wait that long. |

**Test.** `known_issue_a_client_that_is_there_passes_any_number_of_checks` in `crates/io/nbd/tests/server/hangups.rs` is expected to fail.

**Cost.** Writes get `EIO` for as long as new writers keep coming. Only a client that may write to the same volume can cause that.
