# Writes that were preempted with abort landed once the victim registered again

**Found by** an independent test of NVMe.

**How it showed.** The victim had 60 writes waiting behind `volume limit`. It was preempted with abort, and registered again by another path. 49 of them then landed, and one undid the preempter's.

**Cause.** The log refuses a mark from before the abort. But a command got its mark at its admission, and the gateway had fetched a newer one by then.

**Fix.** A path gets past an abort only by asking for a new mark. The gateway now notes when it came to doubt the old one, and every command that had arrived by then keeps that. Once the log has refused one of them, the others fail at once, since one that became overdue would be sent again as a new write.

That was not enough. An independent review had 26 of 30 writes land when the abort was logged while the path was fetching a mark, and 30 of 30 while it was being opened anew.
From version 21 the log therefore sends the victim's gateways the entry of the abort, ahead of any newer mark. What has arrived by then keeps the old mark, and the rest gets that entry as its mark. A path that is opened anew hands its last mark on to the commands that wait for the next. A lapse of the way to the shard counts as a word that may have been lost.

| Other option | Why not |
|---|---|
| Raise a doubt at every roll call, even while a mark is being fetched | Both copies make the call, and it names no entry. The second would give a conflict to a registration that had followed the first. |
| Have the answer that brings a mark name the last abort | It does not say whether a command arrived before or after that. The first write of a host that has rejoined would get a conflict. |

**Test.** `an_abort_ends_the_writes_that_wait_for_admission_and_no_later_one`, and the simulator's `resends::aborts`. Both catch `RenewWaitingMark`. The tests that begin with `an_abort_ends_` and `a_command_that_` cover the other ways.

**Cost.** Commands that wait during a roll call have older marks, and are bounced more often. A gateway that is cut off cannot tell what was sent before the abort from what was sent after the host registered again, and refuses both.

**What remains.** A write that Linux sends again after a broken path, or that the gateway has not yet read from its socket, arrives after the abort and counts as new.
So does a command that waits for the first path of a new controller, which has no older mark to go by (`known_issue_a_write_that_waits_for_a_first_path_outlives_an_abort`).
