# `status` and `doctor` passed while every node's disk was slow, or an idle one had hung

**How it showed.** In [the experiment](../testing-the-claims.md) both commands passed, and the other site did not take over in time.

**Cause.** A slow disk showed only by leaving its groups, which it does only if others are quick. An idle node never touched its disk.

**Fix.** A node times a small durable write every second, to a file without a name, and a read of it past the cache. It reports its disk if that hangs for 4 s, if three in a row fail or take half a second, or if the last ten take that on average. Both commands use the report, and membership does not.

**Test.** `an_idle_disk_that_has_hung_is_reported`, `an_idle_disk_that_is_slow_only_to_read_is_reported`, `a_disk_that_is_quick_and_slow_by_turns_is_reported_if_a_takeover_would_be_late` and `no_false_claim_is_made_while_the_disk_of_every_node_is_slow`.

**Cost.** A node overwrites, syncs and reads one block of 4 KiB once a second, even when it is idle. Its report has one more field.

**What remains.** The drive's own cache may answer the test read, so a disk that is slow to read only in other places is not reported. [Gateways still turn from it](new-slow-to-read.md).

**Review.** An independent review added the second test, and saw both fail without the fix. The write is outside the journal, so it causes no checkpoint, and the file does not grow.
With the disks of all the nodes and of the witness just quick enough to pass, the other site served after at most 7.5 s in nine runs.
A second review read the test read and the average, here and at the witness. One stall cannot raise either alarm, and the probes that follow at once end it as soon as the disk is quick.
