# The simulated operator did not promote a group whose survivor had rotted

**How it showed.** On `6d1d9181`, seed 80147021 of `mixed` failed with "P9 no convergence". The journal of the only member had rotted, and the group rightly waited for a promotion that never came.

**Cause.** The simulator was wrong. Its operator gives up a promotion if a copy at the other site has been harmed meanwhile, because that shows that the group has recovered.
A copy there had only given up an old seal, and the simulator counted every such copy as harmed.

**Fix.** Since `6cf7ab12`, a copy counts as harmed only if it is admitted by a seal that it has given up. That also makes the checks stricter, since several of them excuse a harmed copy.

**Test.** With that change alone on `6d1d9181`, the seed passes. It has no test of its own, because a change of the protocol gives the seed another history.

**Cost.** None.

**What remains.** That alone left the operator giving up if such an admission became active while the survivor was ruined. [A second change](new-simulated-operator-gives-up.md), made for the same seed, ends that too.

**Review.** The seed was traced independently of the change.
