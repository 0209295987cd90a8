# New: a standby dropped an active admission on the word of two copies that had restarted

**How it showed.** An independent tester of the fixes to membership found it on real processes, with two shards and with two copies a site. A copy was being moved, while the standby and the manager were down.
Only site a's two nodes heard that the admission was active. They were cut off from the rest, went on alone, and restarted on disks from before they had accepted it, while the first witness was down.
The standby took over, and the volumes read old data and took writes. The return of the first witness did not stop that, although its disk was sound.

**Cause.** A witness [waits for a former witness](new-standby-forgets-a-split.md) if the members that have restarted could have gone on alone, under the active configuration or under the proposal that it inherits.
But two denials make a proposal void, on the assumption that at most one disk is old, and a void proposal was not looked at.

**Fix.** That wait now considers every accepted proposal that no later term has superseded, unless the very run of a node to which it was proposed denies it.

**Test.** `two_joiners_deny_an_admission_under_which_they_went_on_alone` in the model gives the wrong answer with the planted bug `IgnoreDeniedProposal`, which is the old rule.

**Cost.** If the witness fails in the middle of an admission, and copies that could have gone on alone under it restart or are away, a standby waits for that witness. It already did so outside an admission.
On real processes, a site with two shards that lost power just then kept the standby waiting, where `470afde0` went on. If that site fails again before the first witness returns, the group waits for the site too, or for a promotion, as in [H5](H5-witness-dies-during-a-change.md).
