# The diverged data of a crossed promotion lacked an acknowledged write

**How it showed.** In seeds 11121440 and 11124091 of the simulator's `crossed-shards`, on `0949e7ec`. A survivor was killed, the group was promoted, and the survivor returned. One sector of a write that it had acknowledged was not in its diverged data.

**Cause.** It is not confirmed. In the second seed, a later write to that sector was in the survivor's log and not yet committed, and its gateway sent it again after the promotion. If the survivor applied it, both images have the same
contents there, nothing is saved, and the checker is what is wrong. We have not traced the first seed.

**Fix.** None has been tried.

**Test.** `known_issue_diverged_data_lacks_an_acknowledged_write`, which replays the first seed. The simulator does not excuse it.

**What remains.** All of it. It has had no review.
