# A survivor's uncommitted tail could grow until no view could open

**How it showed.** By reading, in an independent review of the [bounds on messages](X5-node-crashes-gateway-or-swells-node.md), and then in a test. One site is out, the witness's disk hangs, and the connection between
the survivor's two copies breaks several times while hosts write. The test shows the growth, and does not go on to the limit.

**Cause.** The windows bound what one view adds to the tail. That used to bound the tail too, because a view committed what it inherited before it served. A survivor now commits only once
[another process has saved the position](L12-survivor-loses-newest-writes.md), so each view added another window of writes. A tail of over 47 MiB fits no journal record. No view would then open, and only a view can shorten the tail.

**Fix.** A view admits no write until the entries of earlier views have committed.

**Test.** `a_tail_that_cannot_commit_does_not_grow_with_each_view` in `crates/tools/sim/tests/hostile/honest.rs`.

**Cost.** If a survivor's view begins with uncommitted entries, its first writes wait for one more save at a witness or a stale copy.

**Review.** An independent review read the fix and the code around it, and found no fault.
