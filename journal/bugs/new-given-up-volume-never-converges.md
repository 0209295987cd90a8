# The simulator never converged once a volume that was given up had been promoted

**How it showed.** Seed 60490462 of `crossed-shards` ended with "P9 no convergence", although all four copies served. A shard's only image was out of reach, so the operator gave up its volumes.
That promotion was not carried out. The image then returned, and a later promotion took it.

**Cause.** The nodes did right: they [keep such a volume](L29-given-up-volume-erased.md) until it is deleted. But the simulated operator never deleted it, and a run converges only when the copies have just the volumes of their layout.

**Fix.** The simulated operator deletes such a volume once its group is in sync. The checks are unchanged, so the run must still end with its space freed.

**Test.** The seed passed with this change alone. `an_image_that_is_promoted_with_a_volume_that_was_given_up_keeps_it_until_it_is_deleted` stages the history on real nodes. It passes without the change too, since the product was not at fault.

**Cost.** None.

**What remains.** Nothing is known.

**Review.** An independent review read the change. The operator deletes only a volume that no check followed any longer, and only once the group is in sync, so the simulator is as strict as before.
