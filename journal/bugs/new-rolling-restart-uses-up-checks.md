# A rolling restart fails a long write over TCP, because the gateway runs out of checks of its host

This bug is open in part. The fix of [L7](L7-closed-connection.md) caused it.

**How it showed.** An independent tester of the clients made one write of 32 MiB with `qemu-io`, which takes 2.8 s on a link of 100 Mb/s. The group's four nodes were restarted cleanly meanwhile, one after another.
The write got `EIO` in five runs of five, and in none over a Unix socket. No data was wrong. With a write of about 7 s, two restarts were enough in 2 runs of 12.

**Cause.** A write's unsent parts wait for a check of its host whenever a route opens, or a connection is lost with requests in flight. A restart does that once or twice. Each check uses one of the five bytes with which every structured reply begins,
or of seven with simple replies, and one had been used before the first restart. The write needed its sixth byte after 3.2 s. It then waited for a reply to another request, and the connection had none.

**The attempt.** We built a gateway that skips no check, but postpones the last two, so that each covers several restarts. The fourth byte was not used until the write had waited for 3 s, nor the fifth until 5.5 s.

| Case | Without it | With it |
|---|---|---|
| The tester's, with a restart every 1.4 s | 4 of 4 failed | 0 of 5 failed |
| A restart every 1.8 s | Not run | 2 of 3 failed |
| A write of 7.4 to 8.2 s, and the other site's two nodes restarted | 1 of 6 failed | 0 of 6 failed, but they took 0.5 to 0.8 s longer |

So it only changes which pace of restarts fails. The gateway cannot know whether another restart follows its last check, and a write makes no progress while a check is postponed. That time counts against the write's 8.7 s,
and a small write whose connection had used three bytes would stall for 3 s in a failover. We did not keep it.

| Other design | Why not |
|---|---|
| Skip the check if another route stayed open, or after a short gap | A route counts as open until its node has been found silent. So a cut can hold up both the write and its host's close, and the route that opens afterwards may be the only sign of it. A write that is stopped today would land. |
| Trust the last check once the bytes are used up | A closed connection's write could land again. |
| Send a chunk that is not the last of the write's reply | NBD has no such chunk for a write that succeeds. |
| Go on with the bytes of a successful reply, which allows 19 checks | Not built, and left to try. A write that then failed could only close its connection, and the host would send it again. The connection's other replies would wait behind it. |
| Check with an empty TLS record | Not built, and left to try. It would not help a host without TLS. |

**Test.** `known_issue_a_rolling_restart_needs_more_checks_than_a_host_can_answer` in `crates/protocol/src/gateway/router/tests.rs` counts the checks. `rolling_restart_fails_a_long_write` in `checks/known-issues` stages the tester's case.

**How to avoid it.** Wait 10 s between restarts, so that no write meets two, or connect over a Unix socket. A connection that gets other replies meanwhile has new bytes after each.

## Queued writes
The [check at a write's first turn](L7-closed-connection.md#writes-that-wait-for-their-turn) made this bug more likely. An independent tester of the clients restarted one node of the gateway's own site every 5 s, on a link of 100 Mb/s.

| Load | Before that check | With it |
|---|---|---|
| Three hosts write 12 MiB at a time beside a stream of new writers, and the node is killed | 0 of 3 runs failed | 3 of 3 failed, with `EIO` for 2 or 3 of 94 large writes and for one new writer |
| Two hosts write 32 MiB at a time, and the node is stopped cleanly | 0 of 3 runs failed | 2 of 2 failed, with `EIO` for one write |

The two programs differed by other commits too, and the cause was found by reading. Whether a single restart can be enough was not tested.
`a_queued_write_outlasts_two_restarts_of_its_node` counts six checks: one on arrival, one at the first turn, and two for each restart.

**Fix.** A structured reply now has a sixth byte that can be sent early, which makes up for that check. It is the flag that marks a chunk as its reply's last. Only a read can have several chunks, and one that follows
the sixth byte is sent as a single chunk, as with `NBD_CMD_FLAG_DF`. No check is skipped or moved.

**Test.** `a_client_with_structured_replies_passes_six_checks_and_then_gets_one_chunk` in `crates/io/nbd/tests/server/hangups.rs`. The tester's first load failed in one run of one just before the fix, and in none of three with it.
The second failed in none of one and none of two, so it shows nothing. The closed connection's old write still landed in none of 6 tries.

**Cost.** That one read has its holes sent as zeros.

**What remains.** Simple replies gain no byte, so a queued write has six of its seven left for other checks.

## Routes that open after no stall
An orderly restart held no small write up for 40 ms, yet each route that opened cost a check.

**Fix.** A route that opens now asks for a check only if the shard has gone 0.1 s without a commit since the host was seen. A cut that holds a write up always leaves such a gap, even while its route counts as open.

**Test.** `a_route_that_opens_has_a_host_checked_only_if_its_write_has_stood_still`. On a busy machine the tester's case failed in 4 runs of 6 before the fix, and in none of 6 with it.

**Cost.** A write whose shard has never stood still is no longer checked by the chance of a restart. Its later turns [were not checked](L7-closed-connection.md#writes-that-wait-for-their-turn) without one either.

**What remains.** Each loss of the node that has the write's parts still takes a check, and so does each stall. The script may therefore still fail on a starved machine.
