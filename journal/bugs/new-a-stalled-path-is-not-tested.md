# A node that dropped large packets stalled writes for 10 s, because its next connection carried only small ones

**How it showed.** `--scenario slowness --seed 83240174` failed with "P6 a copy that cannot work is still a member". The first write was held up at 3.83 s, and the node was removed at 13.78 s. Several writes failed.

**Cause.** A stall closes a connection after 3 s, and a path has failed only at a deficit of 3.5 s. The gateways sent the large writes straight to the faulty node again, where they stalled on other paths.
So for 2 s the new connection between the nodes carried only small entries, and paid its deficit back.

**Fix.** After a stall has closed a connection between nodes, the receiver asks for padding until some has arrived. In that history the node is removed at 11.07 s.

**Test.** `the_connection_after_a_stall_is_tested_until_padding_has_arrived`.

**Cost.** A few messages of 16 KiB after each such stall. The wire is the same.

**What remains.** A path between nodes is first tested by a large write that crosses it. A gateway's write that stalls on its way to the faulty node goes through another node only after about 2 s.

**Review.** None yet.
