# H11: Two witnesses could wait for each other for ever

**How it showed.** In seed 8411036389 of `74beba3`, a group stayed down after every fault had healed.

**Cause.** Each witness had a proposal that only one restarted member denied. Each could void its own, and then waited for the other's, which the other never voided because it was waiting too.

**Fix.** A proposal is void once a later term has made another in the same timeline, since a term proposes only after it has found every older proposal void. This is ported from `64be1f4`.

**Test.** `two_unfinished_proposals_of_two_witnesses_do_not_stop_both`.

**Cost.** None.

**Review.** An independent review read the rule, and ran the simulator and the model's walks with fresh seeds. It found nothing.
