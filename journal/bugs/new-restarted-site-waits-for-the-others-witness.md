# A site that has restarted waits until the other site reaches its last witness

**How it showed.** In seeds 9110385, 9501007 and 9501424 of the simulator's `aftershocks`. Site b was cut off from the deciding witness, and site a's members of a shard stopped, which stops the group.
They returned, and reached site b and both witnesses. The standby heard every member and took over, and the group stayed down.

**Cause.** The new term must rule out that site a went on alone under the old witness, and then came back on an old disk (`may_have_missed_a_split`). It believes only the trusted members about which witnesses to ask, and each must ask for itself.
Site b cannot. Site a has asked that same witness, but its report does not say so.

**Fix.** A member reports which witnesses have told it, on its present connections, that they know of no newer configuration. For each witness that is unheard, the term waits only if the members that are neither trusted nor cleared by it could have gone on by themselves.

After such an answer, the witness could make a configuration with that member active only on an acceptance by this run, which the member reports, or by an earlier run.
So a witness that is asked first forgets any acceptance from the asker's earlier connections. That also closes a gap in the old rule: a witness that was inheriting a proposal could make it active just after it had answered.

The model's new walk found a fork that the old rule allowed too. A term inherited an admission, whose joiner had gone on alone under the other witness and was then rolled back. The rule now covers the members of that proposal as well.

**Test.** `a_restarted_site_does_not_wait_until_the_other_reaches_its_last_witness`. The model now has former witnesses (`former_witness.rs`), and its walk rolls a lone survivor back to before the split.
Its histories catch the planted bugs `IgnoreFormerWitness`, `IgnoreForgetfulJoiner` and `KeepOldAcceptance`.

**Cost.** A report and a witness's answer have new fields, so the wire's version is 14.

**Review.** At first an answer counted for the member's whole run. An independent review staged two wrong answers that this allowed: [a promotion after the answer](new-survivor-needs-both-witnesses-at-once.md), and
[a peer's clone that goes on alone after it](L26-replaced-process-wakes.md). An answer now counts only while its connection lasts. The model has neither promotions nor clones in these tests, and keeps the wider rule.
