# Writes that were preempted with abort landed once the victim registered again

**Found by** an independent test of NVMe.

**How it showed.** The victim had 60 writes waiting behind `volume limit`. It was preempted with abort, and registered again by another path. 49 of them then landed, and one undid the preempter's.

**Cause.** The log refuses a mark from before the abort. But a command got its mark at its admission, and the gateway had fetched a newer one by then.

**Fix.** A path gets past an abort only by asking for a new mark. The gateway now notes when it came to doubt the old one, and every command that had arrived by then keeps that. Once the log has refused one of them, the others fail at once, since one that became overdue would be sent again as a new write. No format changes.

**Test.** `an_abort_ends_the_writes_that_wait_for_admission_and_no_later_one`, and the simulator's `resends::aborts`. Both catch `RenewWaitingMark`.

**Cost.** Commands that wait during a roll call have older marks, and are bounced more often.

**What remains.** A write that Linux sends again after a broken path, or that the gateway has not yet read from its socket, arrives after the abort and counts as new.
So does a command that waits while its path is fetching a mark, if the abort is logged at that moment. An independent review showed that with a race of a few milliseconds, and with a gateway that was cut off.
