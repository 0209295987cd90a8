# W5: Small writes starve large ones, which get `EIO`

**Found by.** An independent test of endurance.

**How it showed.** Eight guests filled a link of 1 Gb/s with writes of 16 KiB. A ninth queued 0.5 s of the link in large writes, and got 4 MiB/s and about 130 errors. Small writes from the other site that saturated a lane gave large ones thousands of errors in 30 s.

**Cause.** `node/shared/bulk_window.rs` shrinks the window for large writes to 64 KiB while small ones queue. Its guard against starvation applies only above a delay of 20 ms, and counts only the small writes that this node admitted.

**Fix.** The window no longer yields without end to a delay that large writes have not caused. While they wait, each small write that the lane logs, from either site, earns them a quarter of its bytes,
or all once the delay is 10 ms. And if most of the delay outlasts a drain, the window grows until the lane carries 16 MiB/s.

**What failed.** The first rule alone. With four lanes, the small writes of other lanes still held a guest to 4.5 MiB/s, with 256 errors. With both it got 13 to 17 MiB/s and no error, in three runs.

**Cost.** On a link that they fill, small writes get less: 79 MiB/s beside 38 of large ones, in the first case above. Their latency at peak load was not measured.

**Tests.** `nor_do_small_writes_that_keep_a_short_queue` and `nor_do_the_small_writes_of_other_lanes`, in `bulk_window/tests.rs`.

**Left.** A share is not the whole link, so a guest that queues more than its share carries in 8 s still gets errors. New anonymous connections on a full link, and thousands of busy groups, are unchanged.
