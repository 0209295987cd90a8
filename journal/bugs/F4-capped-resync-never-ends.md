# F4: Under a cap well above a group's writes, its resync or drain never ends

**Found by.** An independent test of the replication core.

**How it showed.** Under a cap of 24 MiB/s, the drain of a volume that took 4 MiB/s ran at 2. After a cut, a cap of 10 MiB/s kept a group that took 5.5 out of sync.

**Cause, as read.** The manager's `state/resync.rs` gives each sending lane an equal part of the cap, whatever it uses. A lane that copies within a site does not count as sending, so it gets an idle lane's part.

**Open.** No fix has been tried.

**Test.** `capped_drain_never_ends` in `checks/known-issues`, expected to fail. It stages the drain, at half those rates.
