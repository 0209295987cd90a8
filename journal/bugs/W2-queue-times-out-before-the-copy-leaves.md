# W2: Queued writes fail just before a slow disk or link is left behind

**Found by.** An independent test of the promises.

**How it showed.** On a link of half the minimum rate, 12 of 16 writes got `EIO` at 8.1 s, and the last succeeded at 8.6 s. With syncs of 0.2 s at the other site, 128 of 160 failed. A full cut or a hung disk failed none.

**Cause, as read.** The gateway's queue times out at 8 s (`gateway/admission/queue_timeout.rs`). A slow disk is judged only after 7 s and must then leave (`pace/disk.rs`), and a path takes the longer the nearer it is to the minimum (`pace/path.rs`).

**Open.** No fix has been tried.

**Test.** `slow_link_fails_writes_before_it_is_left` in `checks/known-issues`, expected to fail. It stages the link.
