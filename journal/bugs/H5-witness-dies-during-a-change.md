# H5: The loss of the witness alone stops a group whose members are being changed

**How it showed.** The witness died after the members had accepted a change of the preferred site, and before it announced the result. Every node and the link were healthy, and no write was acknowledged until a witness was back.

**Cause.** A member that has accepted a proposal commits nothing until it hears that a newer configuration is active, and only a witness can tell it.

**Fix.** After 2 s without a witness, the members **set the proposal aside**, and serve again under the old configuration, all of them together. They decide nothing, and the next witness finishes or drops the change as before.
A joiner first gives up its seal, and a member waits out its leases again before it comes under a configuration that removes a peer. `node/replica/set_aside.rs` has the rules, and why they are safe.
This covers every change of a group that is in sync before and after it: a new preferred site, a new shard, and both steps of a move or a drain.

We did not let the members finish a change. That makes them proposers, and a member that forgets such a decision forks the group, as in [the design that we built first](../two-faults.md#the-design-that-we-built-first).

**Test.** `histories/set_aside.rs` stops the witness in each of those changes, both before and after it has saved the result. The model has the rule. Its histories catch the planted bugs `SetAsideSplit`, `SetAsidePair`,
`SetAsideSecond` (a hole in our first design, which a random walk found), `SetAsideSealed` and `ConfirmBesideProposal`, and real nodes catch `LearnWithoutLeaseWait`. The simulator used to require that a removed copy stops serving before the witness reports the change.
For these changes it now requires that before any member of the shard comes under it. Storms seldom leave the witness away for 2 s at just that moment, so we also ran 5,000 `witness-storms` with no wait at all.

**Cost.** A joiner that has given up its seal is resynced again, by a comparison of the images if its admission turns out to be active. While a proposal is set aside, three of four members cannot go on, and no resync runs.
A status has a new field and the journal a new record, so the wire's version is 14 and the disk format 10.

**What remains.** A proposal that replaces a dropped one, and three kinds of change, still wait for a witness, and each follows an earlier fault. The window is one round trip to the witness and one save.
- **A site leaves.** In one history, a accepts the removal of b, the witness makes that active, and a restarts. In the other, a and b set the removal aside and take writes, and a then restarts on a disk from before those.
  With b out of reach, a and the witness see the same in both. The first must go on, so the second must not occur.
- **Only two of four members are kept.** One of the two could forget the proposal, and omit the other while the witness leaves the group to that one. The model has that history.
- **A site returns.** In one history the witness died before it saved the admission, and in the other just after, and it may have told another shard. The members that it has not told see the same in both.
  If they wrote on in the second, the returning site would have one shard's new image beside another's old one. With one shard the order is safe, but the count of writes at risk would start again from nothing
  when the admission became known. A survivor that then restarted on an old disk would also come under the admission, where it no longer asks the stale copy for the position that it has saved, and would lose those writes in silence.
  Both would need new rules, which have not been built. That case is not proved impossible. `known_issue_the_loss_of_the_witness_during_the_admission_of_a_site_stops_the_group` shows it.

**Review.** An independent review read the rules against restarts, old disks, omissions, standbys, drains and promotions, and found no lost write. It reran the script that first showed the bug, on real processes.
It added `a_joiner_that_has_given_up_its_seal_is_promoted_only_as_an_older_image`, which catches the planted bug `PromoteUnsealed`. The simulator let a removed copy outlast a change that keeps only two of four, and no longer does.
A further review found that the simulator took any copy that was asked for its seal to be harmed, which excused it from most checks. It now does so only for a copy that is admitted by a seal which it gave up.
Another read that change and found no case that it excuses anew. The simulator keeps the seal of a finished admission, so a copy that was admitted before, and is later asked for its seal, is still excused until it serves. The simulator's tests of the promises and 2,000 fresh seeds raised no false alarm.
