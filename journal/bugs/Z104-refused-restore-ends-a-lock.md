# Z104: a refused restore unlocks the running guest's disk

**Found by.** An independent test of guests.

**How it showed.** The restore of an old image was rightly refused. A tool could then write a plugged disk of the running guest, whose own writes failed.

**Cause.** The refusal dropped every opening of that guest, at whichever gateway, and even in a trial.

**Fix.** A trial changes nothing. An opening counts as the claimant's own only if it is at the same gateway and belongs to no run.

**Test.** `a_refused_restore_leaves_the_lock_of_a_running_guest_at_any_machine`, and a check after every step in `fence/lives.rs`.

**Cost.** None.
