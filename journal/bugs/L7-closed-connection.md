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
`a_write_that_a_new_writer_has_overtaken_lands_only_if_its_host_is_confirmed` in `crates/protocol/src/gateway/tests.rs`, and `a_write_with_an_old_stamp_is_sent_again_only_while_its_client_is_there` in the gateway's backend.
The simulator's hosts do not use stamps.

**Cost.**
- A connection's first write takes one more round trip and log entry. Each write carries up to 5 more bytes.
- When a connection begins to write, each other connection to that volume is checked once, at its next write. Over TCP that takes a round trip to the host, or 40 ms if the host delays its acknowledgement. Writes under way are sent twice.
- A write gets `EIO` if its host's machine does not answer that check within 3 s. A stream of new writers used to cause errors too, and now [has to wait](new-many-new-writers.md) instead.
- A client that sends writes and `NBD_CMD_DISC`, and closes without reading the replies, can no longer count on those writes. None of them was acknowledged.

**What remains.** *An old client that never closes* cannot be refused on a shared volume. In one history, host A is frozen with a write in its queue, is replaced by B, and sends the write when it is thawed. In the other, A is a second legitimate
writer, and issues that write at that moment. The gateway receives the same bytes at the same times, A's kernel acknowledges probes in both, and the second write must succeed. Only the operator knows which it is, and says so by `volume detach`
or exclusive access. A proxy that keeps its own connection open looks the same.

A stamp changes only when a connection *begins* to write. So a closed connection's write can still land on that of a connection which had written before the close, if the gateway had sent it already or has not seen the close. Covering that
is the third design above. A promotion also takes the stamp back, so it does not protect a connection whose first write only the lost survivor knew.

**Review.** An independent review ran `nbdcopy`, `qemu-img` and `fio` beside a stream of new writers, and the early bytes confused none of them. It found the errors above, and that [a fenced client could cause them](new-fenced-client-changes-stamp.md).
It agrees that a client which never closes cannot be refused. The write of a closed connection that lands on an established writer's is not impossible to prevent, only costly, so it is an open bug.
