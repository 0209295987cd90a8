# A rescan shrinks a mounted disk

**Found by** independent tests of NVMe and of other systems' failures, at `342a106d`.

**How it showed.** A gateway missed a growth. A rescan by its controller made Linux shrink the device, and written data could not be read.

**Cause.** Only a Connect asked the shard for sizes. A controller answered Identify, and checked ranges, by the size that it had then.

**Fix.** Each Identify of a namespace waits for the shard's word, and so does each command that seems to lie beyond the end. Without that word the command gets an error of the path, and the host is later told to look again. The question at Connect has gone.

**Test.** `a_gateway_that_has_missed_a_growth_names_the_present_size`.

**Cost.** Each Identify of a namespace takes a round trip to the shard.
