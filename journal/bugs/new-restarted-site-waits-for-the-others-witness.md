# A site that has restarted waits until the other site reaches its last witness

**How it showed.** In seeds 9110385, 9501007 and 9501424 of the simulator's `aftershocks`. Site b was cut off from the deciding witness, and site a's members of a shard stopped, which stops the group.
They returned, and reached site b and both witnesses. The standby heard every member and took over, and the group stayed down.

**Cause.** The new term must rule out that site a went on alone under the old witness, and then came back on an old disk (`may_have_missed_a_split`). It believes only the trusted members about which witnesses to ask, and each must ask for itself.
Site b cannot. Site a has asked that same witness, but its report does not say so.

**Fix.** None has been tried. The cut's end ends the wait. No data is lost.

**Test.** `known_issue_a_restarted_site_waits_until_the_other_reaches_its_last_witness`, in `crates/protocol/tests/histories/standby.rs`. The simulator does not excuse it.

**Cost.** None.

**What remains.** The wait. It looks needless if every member that has restarted has heard every listed witness since it promised the new term. Reports would have to say that, and the model would have to check it.

**Review.** It has had none.
