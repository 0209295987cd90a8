# W1: One slow copy of four fails hosts' requests, if its folder is in memory

**Found by.** A rerun of the independent test that found [H4](H4-one-slow-disk.md).

**How it showed.** A preloaded library made one node's syncs take 0.3 s. From 20 to 50 s later, 13,586 of 60,000 requests failed, where 0.3 had failed none. That lab was on tmpfs. The same script on a disk failed no request. Each figure is one run.

**Cause.** A folder on tmpfs is taken never to wait (`FileDisk::in_memory`), so the lane writes its journal from its own thread. The delay then stalls the lane, and not only its journal. Why the copy is not left out for that was not traced. No real disk has been seen to cause this.

**Fix.** After a batch that took over 10 ms, the journal's thread writes the next. The same script then failed none of 60,000 requests.

**Cost.** One more reading of the clock for each batch.

**Test.** `slow_disk_fails_hosts` in `checks/known-issues`. It depends on the machine's speed, so CI only prints its outcome.
