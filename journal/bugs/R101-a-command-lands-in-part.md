# Part of an NVMe command landed, and its repeat undid another host's write

**Found by** two independent tests, of NVMe and of the promises.

**How it showed.** With Linux's `round-robin` and no fault, one part of a write of 128 KiB was refused as late and three landed. Linux sent all four again, which undid another host's write in 300 of 302 tries. A host that strictly alternated its paths never ended.

**Cause.** The gateway cut a command into parts of 32 KiB, and a deallocation into its ranges. The log judged each part by itself.

**Fix.** From version 21 a write is one entry of the log. A deallocation is one range of at most 64 GiB, and so one entry too ([G109](G109-deallocations-starve-writes.md)). The gateway asserts that it cuts neither.

**Test.** The simulator's `resends::paths`, which catches `CutHostWrite`, and `a_deallocation_is_one_bounded_range_or_is_refused_whole`. `a_path_sends_nothing_of_version_21_before_it_is_in_force_and_then_goes_on` covers the upgrade.

**Cost.** A small write can wait behind 128 KiB on the link, in place of 32. Writes are cut as before until the upgrade is finalised.
