# The command that erases a deleted snapshot could erase its namesake

**Found by** an independent review of the fix for [E1](E1-purged-origin-of-a-clone.md), which had caused it. No release has it.

**How it showed.** `status` advised `snapshot delete --accept-data-loss` for a deferred deletion. If the resync had ended meanwhile, or the command was repeated, it erased a new snapshot of that name.

**Cause.** The option fell back to an ordinary deletion.

**Fix.** It acts only on a snapshot that has been deleted already, and otherwise refuses.

**Test.** `the_operator_can_have_an_origin_erased_at_once`.

**Cost.** Erasing an origin at once takes two commands.
