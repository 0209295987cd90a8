# W5: Small writes starve large ones, which get `EIO`

**Found by.** An independent test of endurance.

**How it showed.** Eight guests filled a link of 1 Gb/s with writes of 16 KiB. A ninth queued 0.5 s of the link in large writes, and got 4 MiB/s and about 130 errors. Small writes from the other site that saturated a lane gave large ones thousands of errors in 30 s.

**Cause, as read.** `node/shared/bulk_window.rs` shrinks the window for large writes to 64 KiB while small ones queue. Its guard against starvation applies only above a delay of 20 ms, and counts only the small writes that this node admitted.

**Open.** No fix has been tried.

**Test.** `small_writes_on_a_full_link_fail_large_ones` in `checks/known-issues`, expected to fail. It stages the full link, which needs a machine that can fill it: the bug showed with the lab in memory, and not in one run on a busy disk.
