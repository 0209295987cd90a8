# A node that a clone had just replaced answered a local read

**Found by** reading, as a remainder of [E15](E15-a-node-and-its-clone-both-serve.md).

**Cause.** A local read rests on the echo of a lease check from up to 0.8 s before. A peer took a new run's view nonce for the return of the leases that it had given to the last run, and committed at once.

**Fix.** Three waits, since three kinds of process can have given that lease.

| Who gave it | Who waits, and from when |
|---|---|
| A member | That member, from the former run's last lease check. It opens no view and removes nobody until then. A node that has served no read lately costs nothing. |
| A member's former run | Its successor, from its own start, unless the peer has met that former run. |
| A recorder of a lone survivor | The survivor, from when it has heard all its recorders. A witness's lanes have no place to hold an answer back, and this needs no message. |

**Options that were dropped.** To refuse the new run's connection until then would have split a group at each quick restart under reads. To have every new run wait would cost 0.8 s at all restarts.

**Test.** `a_process_that_a_clone_has_just_replaced_answers_no_local_read`, and the two after it.

**What remains.** By reading: the peer meets the clone, restarts, and opens a view with it, all within the 0.8 s.
