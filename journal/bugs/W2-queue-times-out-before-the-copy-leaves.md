# W2: Queued writes fail just before a slow disk or link is left behind

**Found by.** An independent test of the promises.

**How it showed.** On a link of half the minimum rate, 12 of 16 writes got `EIO` at 8.1 s, and the last succeeded at 8.6 s. With syncs of 0.2 s at the other site, 128 of 160 failed. A full cut or a hung disk failed none.

**Cause.** The gateway's queue times out at 8 s (`gateway/admission/queue_timeout.rs`). A slow disk is judged only after 7 s and must then leave (`pace/disk.rs`), and a path takes the longer the nearer it is to the minimum (`pace/path.rs`).

**Fix.** `types/deadlines.rs` divides the 10 s, and asserts the order: 4 s to notice a fault, 2 s to leave it behind, and 2 s to clear the queue before the first timeout.
A busy disk that stays late, and a path that stays below its minimum with messages waiting, have failed after those 4 s. On links of 1, 1.5 and 1.9 Mb/s every write then ended by 5.4 s. Links of 2.2 to 3 Mb/s did not split.

**What failed.** The shorter time alone. Syncs of 0.3 s still failed 128 writes, because the gateway then sent so little that the disk did not count as busy. That now takes 128 KiB/s, and a burst counts for three more syncs.

**Cost.** A disk that is too slow for 4 to 7 s now costs its copies a resync, and so does a full link that is a little below the minimum.

**Tests.** `a_path_that_is_somewhat_below_the_minimum_fails_in_time`, `a_busy_disk_that_is_above_the_limit_by_any_margin_fails_in_time` and `a_disk_that_gets_one_large_write_at_a_time_fails_in_time`.

**Left.** A disk whose syncs take 0.14 s is within the limit and stays in. It carried 5 MiB/s, so a queue of 64 MiB got errors. That is [partly mended](new-disk-within-its-limit.md).

**A regression.** An independent review found that two silences of 0.6 s, 5 s apart, then split a full link of 2.3 Mb/s. Their time counted as slowness, and the link had not made up for the first when the second came.
The rule of 4 s now leaves out any 0.3 s or more in which nothing arrives, not even a heartbeat. The deficit still counts those. A path that is both too slow and silent at times fails that much later.
The test is `short_silences_do_not_fail_a_path_that_is_just_above_the_minimum`.

**A flapping link.** An independent review silenced a link of 2.4 Mb/s for 0.4 s in every 0.9. It stayed in for over 20 s, and writes failed, as in `a975e638`. Counting silences as slowness ended that, but split a link for two short ones.
Silences now count once three or more have held messages up, on average under 1.25 s apart. A link that keeps the minimum rate over all that time still stays in, and a node's own pause starts the count again.
On a lab, a write failed in 5 runs of 5 before, and in none of 12 after. The test is `a_flapping_path_fails_in_time_unless_it_keeps_the_minimum_on_average`.

A cap on their share of the time failed. That link's share was 30 to 35%, and one that must stay in has 26% in the long run, but 30% and more over its first three silences.
