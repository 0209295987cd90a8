# W1: One slow copy of four fails hosts' requests, if its folder is in memory

**Found by.** A rerun of the independent test that found [H4](H4-one-slow-disk.md).

**How it showed.** A preloaded library made one node's syncs take 0.3 s. From 20 to 50 s later, 13,586 of 60,000 requests failed, where 0.3 had failed none. That lab was on tmpfs. The same script on a disk failed no request. Each figure is one run.

**Cause, as read.** A folder on tmpfs is taken never to wait (`FileDisk::in_memory`), so the lane writes its journal from its own thread. The delay then stalls the lane, and not only its journal. Why the copy is not left out for that was not traced. No real disk has been seen to cause this.

**Open.** No fix has been tried.

**Test.** `slow_disk_fails_hosts` in `checks/known-issues`, expected to fail. Its control slows a folder on a disk, and fails no request.
