# One cut gave `EIO` to a host that was copying a sparse image

**How it showed.** An independent tester of the clients ran `nbdcopy`, `qemu-img` and `fio` over TCP at the site that carries on. About one cut in three failed some writes, after 7 s in which the gateway sent nothing. No data was lost.

**Cause.** A trim of over 256 KiB [counts as a write of its whole volume](L13-failed-write-lands-late.md), so it overtakes the same host's earlier writes. While nothing committed, those were refused one after another, and each had its
[host checked](L7-closed-connection.md#writes-on-their-way-to-the-log). Such checks were limited for each write, but the five bytes that they use belong to the connection. None was left for the check that follows the outage,
so every write waited for a reply that could not come.

**Fix.** Once two bytes have been used, a check waits for as long as the connection has a write under way that needs none. That write either brings a reply, and with it five new bytes, or comes to need a check too.
One byte then serves them all. No check is skipped, so no write lands that was stopped before.

To skip these checks once two bytes are gone would have let a closed connection's write land. To remember long trims exactly would not help a host whose writes really are overtaken.

**Test.** `a_connection_keeps_its_last_checks_until_all_its_writes_need_one` in the gateway's backend. The tester's case failed at the third cut without the fix. With it, 24 cuts failed no copy, and nor did its mix of clients in 90 s of cuts.

**Cost.** A write that needs a third check may wait until another write of its connection has been answered.

**What remains.** Five checks that every write of a connection needs still use up its bytes, as in a [rolling restart](new-rolling-restart-uses-up-checks.md).
