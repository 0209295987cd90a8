# New: a witness that had just restarted removed the members that had yet to connect

**How it showed.** In the simulator's seed 771048499 at `7fd818fd`, a write took 2.37 s where 2 s are allowed. One node of eight lost power, and 1.3 s later the witness restarted.

**Cause.** The nodes dial again after a random pause. The witness had enough promises after 0.16 s, and its health check did not wait for two healthy members that were some milliseconds from reporting.
One was its site's last copy of a shard, so that site left in two changes, 0.7 s apart, and returned in a third. The manager's head start does not prevent this, since it ends when the manager answers.

**Fix.** A health check waits its short 0.7 s for a member that has never reported to this run of the witness, unless another member suspects it.
A fixed pause after every start would instead have lengthened each failover that meets one.

**Test.** `a_witness_that_has_just_started_removes_no_member_that_is_about_to_connect` keeps 7 members, and 4 without the fix. In the seed the write now takes 1.59 s.

**A second trace.** An independent replay at `7fd818fd` shows the same. The witness starts at 5.889 s and has every acceptance at 6.076 s, of a proposal that it made before n3 and n0 first reported, at 6.069 and 6.072 s.
Site b's last copy leaves at 6.813 s, and all return at 6.885 s. No write was lost, and no answer was wrong. The fix is `3c4d30e8`, so 0.3 has this fault and 0.4 has not.

**Cost.** A removal takes 0.7 s longer if a further member, which its peers hear, has not reached the witness since that started.

## Again, at a split
The runbook's drill that restarts the witness during a cut hung once in about fifty runs, waiting for site a. Site b had won.
With one shard, a new term needs both sites' promises. With lanes, one lane of a's node completes the quorum, and its other lane was 30 to 100 ms from connecting. Site b suspected that lane, as at any split, so nothing waited for it.

We first suspected the right cause, and dropped it because delaying a's whole node, or one of its two, did no harm.

Suspicion now ends the wait only if no member of the same site is both present and suspected. The test is `the_preferred_site_wins_a_split_whichever_lane_reaches_a_restarted_witness_last`.

Another of about 90 runs of the page failed in the drill that vouches. It vouched and read before any node had dialled the new witness, and the gateway rightly refused at once. The drill now waits until no node is unheard, as the text tells an operator to.
