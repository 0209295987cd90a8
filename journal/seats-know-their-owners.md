# Seats know their owners

## The problem
The log knew grants, but not whose they were. So it guessed: a holder that wrote nothing for a second was gone, a handover was complete if its source seemed to have left, and any claim was the rightful guest's.
Trials on 0.4.1 lost data in five ways with default settings. A copied guest took a running one's disk. A tool overwrote an idle guest. An aborted migration's destination overwrote its source. Saved memory overwrote its successor. A cluster's member was resumed after a split, and overwrote its own recovery.

## The rule
Each occupant of a seat stores its owner and how it came there. Nobody takes a seat while an occupant ahead of it is connected, except by the operator's claim, by post-copy, or as a start of the same guest.
A migrated guest simply stays in the line until it first writes, so nothing has to be presumed about it. The next destination waits for whoever is connected ahead.

## Telling a frozen guest from a lost gateway
A holder without a lock must still be replaced with no command once its site is lost. But the log cannot see a gateway die. None of the options was timed, since all but the last fail on other grounds.

| Option | Why not |
|---|---|
| Gateways log a heartbeat for each holder | 12,000 idle volumes would write all the time, and an idle group must cost nothing. |
| The sequencer says which gateways it is connected to | It does not see the other site's. A gateway that has restarted is connected, and may have lost the client. |
| The manager decides | Who may write must not need a manager. |
| **A roll call** | Chosen. Each member that applies a refused request calls the occupant's gateway, which logs `Present`. It costs nothing until somebody contends. |

The contender waits for 5 s, and counts at most a second between two answers, so that an outage does not pass for silence. A gateway that restarts within that time answers for the processes that have not reconnected.
The price is that a guest which replaces one at a lost site waits 5 s for its first write, where it waited 1 s. A start of the same guest through libvirt's hook does not wait.

## Members that lose a split
The gateway alone cannot decide: after an outage of the whole group every member has been cut off, and the first to write would shut out the rest. The log alone cannot either, since a site also drops out when only its node fails, and its hosts are then forwarded.
So the log dates each site's loss, and the gateway says whether its path has lapsed. Marking all members and letting the winners clear themselves was dropped: the winner's route can close for a moment too.
A site that has no members cannot drop out. There a failed request stands in for the date, so an idle member at such a site was not caught. [That has been replaced](memory-names-its-run.md#a-cut-of-a-site-that-has-no-members).

## Wrong guesses
- To complete a handover when its source leaves looked simplest. But a source also leaves when its connection breaks, and would then be fenced by its own destination.
- `volume resume` first only cleared the member. The model then shut it out again at once, since its gateway still knew of the failed write. The operator's word now lasts until the member's next write.
- A restore was first allowed only at the gateway of the last run. That refused a sound restore on another machine, so the log also stores how a run has ended.

## What is left
If a source is resumed, writes, and is then shut down with no word from the hook, that looks like a migration that has succeeded. A frozen destination that wakes after that still writes.
