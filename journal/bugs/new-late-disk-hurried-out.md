# A late disk that failed no request was removed after 7 s

**How it showed.** Seed 60565953 of `mixed` on `6d1d9181` gave a needless split. One disk's syncs took 0.26 s on average for 7.7 s, under about 20 requests a second, none of which waited for 3 s.

**Cause.** The fix of [H4](H4-one-slow-disk.md) removed a disk whose every sync for 7 s was late, before its deficit was reached. That haste is needed only where a queue builds up, but the rule did not ask for any load.

**Fix.** The 7 s count only while the journal is given at least 40 records or 1 MiB a second. They no longer need every sync to be late, only the deficit to last.

**Test.** `a_late_disk_that_cannot_carry_large_writes_is_left_behind_before_they_fail`, `a_late_disk_that_carries_a_light_load_is_not_hurried_out` and `a_disk_with_little_to_do_fails_only_at_its_deficit`. The seed passes, and so do 1,700 fresh ones that were forced to have slow disks
of 0.25 to 0.3 s at most, 200 of them with bulk. With real processes, a disk whose writes took 0.08 to 0.27 s left within 8 s at 60, 200 and 1,000 writes a second, and no request failed.

**Cost.** Under a light load, a disk whose syncs take 0.2 s stays for 16 s, and its hosts are that slow meanwhile.

**Review.** An independent review found that the rule at first counted only records. A full window lets through fewer than 40 large writes a second, so a disk that could not carry them stayed for 16 s as well.
It made bytes count too, and a burst count for the next sync. Nobody else has seen that change.

**Still open.** Seed 7203001606 of `--upgrade --snapshots --restores` gives a needless split on `a3e5018a`. Under large writes one disk makes 22 syncs in 4.55 s, about 0.2 s each, and leaves.
That is the documented rule since it became 4 s and 128 KiB a second, so that [a queue does not time out first](W2-queue-times-out-before-the-copy-leaves.md). The simulator still calls every disk benign whose syncs take up to 0.3 s. Neither has been changed.
