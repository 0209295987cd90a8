# The simulated operator did not promote a group whose survivor had a rotten journal

**How it showed.** Seed 80147021 of `mixed` ended with "P9 no convergence". The only member's journal had rotted, so it rightly waited for a promotion, and none was ordered.
It is [the same failure](new-simulated-operator-gave-up.md) that a change of the checker also ends. Either change is enough for that seed.

**Cause.** The operator gives up a promotion if a disk at the other site has been harmed, which used to show that the survivor had recovered. But a joiner that gave up its seal counted as harmed too, and one had just done so. It still counts if that seal admits it.

**Fix.** The operator gives up only if no copy at the survivor's site is still harmed. No check has changed.

**Test.** The seed passed with this change alone. There is no other test, since the product was not at fault, and any change of the protocol reshuffles the seeds.

**Cost.** None.

**What remains.** Nothing is known.

**Review.** An independent review read the change. The operator gives up in fewer cases than before and in no new one, so nothing is excused anew. It did not rerun the seed.
