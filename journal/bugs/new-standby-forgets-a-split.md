# A witness that had missed a split still brought back the losing side

**How it showed.** An independent review of [L24](L24-survivor-and-witness-both-old.md) found two histories. In both, the standby had left the group to site a while the first witness was out of touch.
Site a then returned on a disk from before the split, the standby was away, and the first witness took the group back. Both sites served old data, and nothing was reported.

1. Both nodes had restarted, and rightly waited for the standby. They served once they were restarted a second time.
2. Site b had only been cut off, and had never restarted. They served at once.

**Cause.** In the first, a member waited for the witness that it had promised when it started. By its second start it had promised the other. In the second, only a member that had restarted waited at all. Site b was still trusted, so it vouched for site a.

**Fix.**
- A member durably lists the witnesses that it turns from, until it is trusted and has a witness that decides. While it is not trusted, it waits for them all.
- A trusted member reports whether it has heard those witnesses since it turned from them. While it has not, a witness decides nothing if the members that are not trusted are enough to have gone on by themselves.
- With more than one witness, a member that is not trusted needs a new confirmation after each promise. Otherwise a witness that had not yet learnt of its replacement could confirm an old disk.

**Test.** `a_split_that_only_the_standby_knows_of_is_not_forgotten` now restarts the nodes again, and `a_loser_that_kept_running_does_not_serve_beside_the_winners_old_disk` plays the second history in four ways.
The model has the rules in `former_witness.rs`. Its other tests have only the third, and leave these histories out.

**Cost.** If all of a site's copies of a group restart while the deciding witness is away, and before a standby has taken over, the group waits for that witness or for `group promote`. A witness on an empty folder is enough.
To everybody within reach, that looks like the second history. A takeover costs each member one more journal record. A report and a node's durable state each have one more field.

**Review.** An independent review found two more histories in which the loser vouched for the winner's old disk. Both are fixed.

3. The loser had just restarted, so it was not trusted, and did not report the witness that it had turned from. The winner still had the status of its last run. If no member is trusted, any member's unheard witness now counts.
4. The loser had heard its former witness, but before the split. An answer now counts only while its connection lasts, and a member asks again at each health check. A term that may have a rival runs one after it has its promises.

The tests are `a_loser_that_has_just_restarted_does_not_vouch_for_the_winners_old_disk` and `an_answer_from_before_the_split_does_not_clear_a_former_witness`. Both rules only make a witness wait, so the model is unchanged.

A witness that waited for this reason lacked no member's promise, so `status` showed it as ready. Its status now says that it waits. The test is `a_witness_that_may_have_missed_a_split_does_not_look_ready`.

A second review read these changes, and saw a test fail without each of them. It found no single fault that makes a witness wait.
