# H4: One slow disk failed most requests, beside healthy copies

**How it showed.** With syncs of 0.3 s at one node of four, 53,000 of 60,000 requests failed, for as long as it lasted. With 20 ms for each call, a journal waited for its checkpoint,
and no write succeeded for 26 s. The node stayed a member both times.

**Cause.** A disk counted as failed only if a single call took 4 s.

**Fix.** The journal has a deficit, by the same rule as a path ([H1](H1-link-passes-only-heartbeats.md)). It is measured in the state machine, from the records that go out to the syncs that come back,
so it includes any wait for a checkpoint. A node whose disk has failed asks to be removed, as a full one does, but only from shards in which the other members, or those of the other
site, have had quick disks for 5 s. Its peers suspect it, so the witness does not wait for its answer. It times test syncs until the deficit is gone, and is not admitted before.
Its peers time their own disks too, since an idle one would look quick however slow it is. Resync goes on meanwhile, but no host waits for it.

At first a sync was allowed 0.15 s and the time for its bytes as well. A full window of writes then put the removal off until 12 s, and requests failed before it. A sync is now allowed the longer of the two.

The nearer a disk was to the limit, the longer it took to fail: 16 s with syncs of 0.2 s. So a disk has also failed once it has been given 40 records or 1 MiB a second for 7 s, and has not once been without a deficit.
The others count as quick only if their syncs take under 0.1 s, so that of two disks near the limit neither leaves.

Two earlier rules ignored the load, and the simulator refused both as needless splits: under its light load a disk whose syncs take 0.08 to 0.3 s fails no request. The first failed a disk whose deficit had grown for 6 s.
The second failed one [whose every sync for 7 s was late](new-late-disk-hurried-out.md), and also missed one that is late only on average. A host's load now decides how soon a disk leaves, but only for a disk that is below the limit and would leave anyway.

**Test.** `one_disk_is_slow` and `all_disks_are_slow` in the simulator's family `slowness`. The first fails with the planted bug `IgnoreDeficit`, and the second demands that nobody is removed.
`a_disk_just_above_the_limit_is_left_behind_in_ten_seconds`, `a_disk_that_is_late_only_on_average_is_left_behind_in_ten_seconds`, `a_disk_that_is_late_now_and_then_stays_under_any_load` and `of_two_disks_near_the_limit_neither_leaves` test the margins.

**Cost.** A copy's status for its peers and for the manager has one more field. With one copy a site, a slow disk now puts its groups on one site, where before they stayed mirrored and failed their hosts.
The site leaves as it does at a cut, so `--resume manual` holds its hosts afterwards.

**What remains.** A disk whose syncs take less than 0.15 s stays in, and so does any beside one that takes over 0.1 s. A load that they cannot carry is an overload.
One with a lighter load than that leaves only when its deficit is reached. A disk that is [slow only to read](new-slow-to-read.md) has a rule of its own.
`events` used to say that the node was shutting down. The witness is not told why a copy asks to leave, so the event now names all three reasons.

**Review.** An independent review found that [the only whole copy could leave](new-whole-copy-left-for-being-slow.md). It added `the_last_member_stays_however_slow_it_is`, and
`a_copy_with_a_slow_disk_never_calls_its_exit_clean` for a fault that the simulator had found: a slow copy that was removed as if it had been shut down left its site's hosts unwarned.
A second review only read the earlier rule for a disk whose every sync is late, and reran the case of one slow disk with real processes.
