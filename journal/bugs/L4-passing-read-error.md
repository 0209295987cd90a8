# L4: one read that failed in passing destroyed blocks that were intact

**How it showed.** One read of an index page returned `EIO`, once. If a checkpoint had made the read, 128 of 256 acknowledged blocks were gone for good from that copy, and `status` still said that it was in sync.
If a resync had made it, the joiner was given a block as lost.

**Cause.** Any `EIO` was taken for a bad sector, after one attempt. A checkpoint then freed the page and saved its range as lost, and told nobody. The simulated disk had no read that fails and later works.

**Fix.** Every read of the storage goes through `disk/retry.rs`. A part that fails is read again after pauses that double, for two seconds in all. After each round, other places are read: three in the journal, which no cache
answers for, and three in the same file of the store, which prove less, since the cache or the end of the file may answer for them. A round counts only if those can be read. If they cannot, the disk is tried for three more seconds, and the node then stops, as it does after a failed write.
A host's read is retried for only a quarter of a second, since it gives nothing up and another copy can answer it. A loss that a checkpoint does record is reported and repaired: see [L30](L30-staged-index-page.md).

**Test.** `read_faults.rs` of the storage crate strikes every read of a checkpoint and of a query in turn, with a sector that fails up to nine times, an outage of three seconds, and an outage without end.
In the simulator, a fifth of the disks now fail reads in passing all the time, which excuses nothing.

**Cost.** A sector that really is bad delays a host's read by a quarter of a second, and a checkpoint, a resync or the scrub by two seconds. The bad sectors of one query or checkpoint [share that wait](new-a-wait-for-each-bad-sector.md). A node whose disk fails all reads stops, where it used to serve from other copies.

**What remains.** A sector that fails nine rounds of reads over two seconds, while the rest of the disk works, is taken to be bad. Until that moment its history is the same as that of a sector that never returns,
and a checkpoint that waited without end would let one bad sector stop the node. On a lone survivor its blocks are then lost.

**Review.** An independent review found that the waits for many bad sectors [added up](new-a-wait-for-each-bad-sector.md), which is fixed. It found no passing error that loses a block.
