# A joiner with an unreadable block kept a group with several shards frozen, and every other joiner out

**How it showed.** The simulator found it. Seeds 101206680 and 101203812 of `mixed` ended with "P9 no convergence" at `721f0590`. The witness reissued the configuration every 0.9 s, and admitted nobody.
The second seed left that loop after 20 s, too late for its last joiner's repeated reads. In a staged history the loop lasted for the minute that it was watched, and a host's write failed.

**Cause.** A site and a copy at the survivor's site returned together. One joiner could not read a block that it had to save, so it was never sealed, and the shards' freezes timed out after 0.8 s.
One shard thawed just before the other. The site was then no longer offered whole, so the witness proposed to admit the other copy alone. That copy's source thawed before the proposal arrived, and the witness reissued the configuration.

A new configuration made each source forget its failed freezes, so the next freeze began at once. It also restarted the joiner's attempt before the second after which that reports a delay, and reset its count of repeated reads.

**Fix.** A source keeps its pause after a failed freeze, and its count of such freezes, until the members change or no copy is out. The pause thus grows to 1.6 s, in which the joiner reports its delay. It is then
[no longer offered](new-a-waiting-joiner-stalls-writes.md), and the others are admitted. No rule of membership has changed, and the model has no such timers.

**Test.** `freezes_that_each_end_in_a_new_configuration_fail_no_write` and `freezes_that_each_end_in_a_new_configuration_do_not_keep_the_joiners_out`. Both fail without the fix. Both seeds pass at `721f0590` with it.

**Cost.** After a failed freeze, an admission may come up to 3.2 s later than it did. The count also outlasts a change of view and the return of an omitted member, so a later freeze that fails too may last 1.6 or 3.2 s, and not 0.8 s.

**What remains.** In the staged history, writes still stall three times, for up to 1.7 s. Each new configuration still gives a joiner 20 more repeats of a failed read.

**Review.** None yet.
