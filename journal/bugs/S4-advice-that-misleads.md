# S4: `status` said to mend a link that was sound, or to wait a few seconds for ever

**How it showed.** With a link that dropped large packets, or a witness whose disk had hung, the advice was "Wait a few seconds: the witness is deciding" for as long as the fault lasted.
A copy that its source was not resyncing, for any reason, was called cut off, with the advice to mend the link.

**Cause.** Both were what remained when nothing else matched. Nodes reported neither whether they reached an absent copy, nor why it was kept out.

**Fix.** The first two causes are gone ([H1](H1-link-passes-only-heartbeats.md), [H6](H6-witness-with-a-hung-disk.md)). A copy is called cut off only if its source has no connection to it. A copy that is kept out by a slow disk or path has a condition
and advice of its own, and so has a witness that cannot save. The advice to wait says for how long, and what to do after that.

**Test.** `a_copy_is_called_cut_off_only_if_its_source_cannot_reach_it` and `a_witness_that_cannot_save_is_named_and_not_waited_for`.

**Cost.** A copy's status has one more field, and the API has the conditions `slow-disk` and `slow-path`.

**What remains.** The manager does not time an arbitration, and leaves that to the operator: the advice says that after ten seconds waiting will not help, and where to look then. Health is not OK meanwhile, so nothing false is claimed.
A timer would have to tell a stuck arbitration from one that has just begun in a group that was long down, and from several in a row. Where it erred, it would urge the operator to act on a group that is about to serve.
[The experiment](../testing-the-claims.md) never met that advice once its faults had had time to show. It did meet a copy that was kept out with no advice at all, because it could not reach the witness. `status` now names that path.

**Review.** An independent review read the fix, and saw its tests fail without it.

**Later.** The manager now times the wait after all. Any new configuration, and any change in what the members wait for, begins a new one, which answers the objection above.
After ten seconds the advice names the copies that a restarted survivor has to hear, and the preview of a promotion. `nobody_is_told_to_wait_for_an_arbitration_that_has_lasted` tests it.
