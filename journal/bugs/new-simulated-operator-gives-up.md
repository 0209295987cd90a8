# The simulated operator did not promote a group whose survivor had a rotten journal

**How it showed.** Seed 80147021 of `mixed` ended with "P9 no convergence". The only member's journal had rotted, so it rightly waited for a promotion, and none was ordered.

**Cause.** The operator gives up a promotion if a disk at the other site has been harmed, which used to show that the survivor had recovered. But a joiner that gives up its seal counts as harmed too, and one had just done so.

**Fix.** The operator gives up only if no copy at the survivor's site is still harmed. No check has changed.

**Test.** The seed passed with this change alone. There is no other test, since the product was not at fault, and any change of the protocol reshuffles the seeds.

**Cost.** None.

**What remains.** Nothing is known.

**Review.** None yet.
