# A console that answers

**Problem.** A trial of 0.4.1's console with 600 groups found eleven faults. The worst showed "All is well" and "Live" 20 s after the manager had been paused and the link cut.
Most of the others were questions that it could not answer: which volume is slow, who holds it, and which group has the most to lose. The options below were reasoned about, and only the chosen ones were built.

## Old data
The page turned stale when a request timed out. Each key in a search aborted the request and began another, so none ever did.

| Option | |
|---|---|
| Do not abort a request for a key | It mends this case. Any other way to lose a request would bring the fault back. |
| **Keep the time at which the overview on the page was asked for, and check its age four times a second** | Chosen. No request has to end for the page to turn stale. The age is the larger by two clocks, since one can be set back and the other stops while a laptop sleeps. |

The time of asking counts, and not that of the answer, because the relay can wait for 20 s for a manager.

The unknown was a second kind of wrong answer. `status` knew that a copy which the witness still hears may be serving, and the page's totals did not. The manager now gives each group a state to show, which may be `unknown`.
Prometheus's totals keep the five states, since alerts rest on them.

Each key in a search still sent a request, and the manager finished every one although the page had given it up. With 12,000 groups and an unoptimised manager on a starved machine, seven keys kept the state's lock from the nodes' reports, and the result came after 48 s.
The page now waits for a pause in the typing, and the manager makes one overview at a time.

## Changes
| Option | |
|---|---|
| Routes of the console's own | They would need their own permissions, tickets and entries in the audit trail. |
| The relay passes on every request | Whoever had its token could export the catalog's keys with the operator's credential. |
| **The page calls the API with a ticket, and the relay passes on seven routes** | Chosen. The manager checks and records each as it does for the command line. |

The page takes the ticket, so that one script serves both the relay and a manager's own listener. It offers nothing that destroys data, and no change while it is stale.

## A slow group's trace
A gateway reports each volume's p50 and p99 over five seconds.

| Option | |
|---|---|
| A histogram for each group at each gateway | Exact, but 600 groups on 40 gateways with 40 buckets are a million series, and each write would count once more. |
| The latest p99 as a gauge | A scrape each minute would miss eleven windows in twelve. |
| **The highest p99 of the last one to two minutes, at the manager** | Chosen. It looks every 2 s. An idle group has no series, and a busy one has six. |

## Targets
A process reports where it serves its metrics, and the manager lists those for Prometheus's discovery by HTTP. The list is on the manager's own listener for metrics, so Prometheus needs no certificate.
The ports could have been derived from the nodes' addresses, but gateways have none, and a monitoring network often has other addresses.

## The support bundle
It opens only settings and logs, and asks only for what a viewer may see. So it cannot have a key by mistake, unless somebody has put one into a comment, a command or a log. Those are filtered as a second line of defence.
