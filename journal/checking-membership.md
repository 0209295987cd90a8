# Checking the membership code exhaustively

## The problem
The simulator samples. A fork needs some fifteen particular steps by two witnesses and two nodes, and
no number of seeds shows that there is none. A model in another language proves only the model. So
`crates/protocol/tests/membership_model` runs the real `Case` and `Allegiance` through every
interleaving within small bounds, and checks in each state that:

- the configurations in force form one chain (**Fork**);
- none but the newest could acknowledge a write, so never two (**TwoWinners**);
- every trusted member of the newest holds every acknowledged write unless it may have been omitted, and so does every view that serves (**LostWrite**).

## Options
Only the chosen ones were built, so the comparisons are reasoned.
- **stateright, or a search of our own.** A `Case` is kilobytes, and the same ones recur in many states.
  Our search interns them and works out each step once. That lets it keep whole states, not hashes,
  at about 130 bytes each in the largest runs. It visits 30,000 to 180,000 states a second.
- **Queues of messages, or none.** Reports and rulings state a position, so an exchange is one step
  that may come at any time or never. Only a message that outlives its sender's position is stored,
  and it is paid for from a budget. One such delay multiplies the states by about 14.

## What is not checked
- The node round `Allegiance` is a stand-in for `node::replica`, kept in step by hand. Data is one bit
  for each copy, except in `both_restarted.rs`, which counts writes. Leases are taken to work. Timers and suspicion are arbitrary.
- A witness's voucher is taken to be exact if it knows the newest configuration, or else to be met by every log.
- Four nodes are searched [only in part](#two-copies-a-site), and groups of several shards not at all.
- Liveness beyond a few written histories, the leases of P7, promotion, damaged journals, moved copies and held admissions.

## Results
`terms` is the highest term, and `polls` and `grants` are per term. The rest count events: `amnesias`
are restarts of a witness with its own, an older or an empty disk, `reboots` with its own, and
`restarts`, `wipes` and `rollbacks` are a node's. `aab` is two nodes in site a and one in b. "Out"
is how many nodes have been removed at the start, which used one poll and one grant.

The tests' own bounds are in `main.rs`: 25 searches of up to 2.2 million states. With those of four nodes, they took 42 s on eight busy cores.
Each also fails unless it reaches its landmarks, such as a voided grant, rival
grants or a source that thaws too soon. These larger ones were run once, through `MODEL_BOUNDS`, on a
busy machine, on the code as of "Let copies move, shards be added and nodes hand over".
**Each ran to the end and found no violation.**

| Nodes | Witnesses | Out | terms, polls, grants, seals | Faults | States | Depth | CPU s |
|---|---|---|---|---|---|---|---|
| ab | 1 | 0 | 1, 2, 3, 2 | 2 delays, 1 cut | 6,248,016 | 38 | 35 |
| ab | 1 | 0 | 3, 1, 2, 1 | 2 amnesias, 1 delay | 4,778,118 | 40 | 29 |
| ab | 1 | 0 | 1, 2, 2, 1 | 2 restarts | 2,098,555 | 32 | 20 |
| ab | 1 | 0 | 1, 2, 2, 1 | 1 rollback, 1 delay | 6,540,434 | 35 | 64 |
| ab | 1 | 0 | 2, 1, 2, 1 | 1 rollback, 1 reboot | 1,975,682 | 42 | 20 |
| ab | 1 | 0 | 2, 1, 2, 1 | 1 wipe, 1 reboot, 1 delay | 2,807,030 | 38 | 16 |
| ab | 2 | 0 | 3, 1, 2, 1 | | 6,105,222 | 44 | 83 |
| ab | 2 | 0 | 2, 1, 2, 1 | 1 delay | 11,997,278 | 38 | 130 |
| ab | 2 | 0 | 3, 1, 1, 0 | 1 amnesia | 16,178,320 | 29 | 176 |
| ab | 2 | 0 | 2, 1, 1, 0 | 1 restart | 16,455,358 | 29 | 161 |
| aab | 1 | 0 | 1, 2, 2, 1 | | 2,175,820 | 34 | 57 |
| aab | 1 | 0 | 2, 1, 1, 0 | 1 amnesia | 3,426,878 | 33 | 82 |
| aab | 1 | 0 | 1, 1, 1, 0 | 1 wipe | 1,791,112 | 22 | 20 |
| abb | 1 | 1 | 2, 1, 2, 1 | 1 amnesia | 814,555 | 35 | 12 |
| abb | 1 | 2 | 2, 1, 2, 2 | 1 amnesia | 5,602,269 | 43 | 102 |

Some were stopped unfinished after two to eight minutes, and show nothing: `aab` in sync with a
rollback or with a standby, `abb` with one out, two polls and a rollback, `aab` with a standby and an
admission, and `ab` with a standby and a rollback that spares the only member.

## Two copies a site
`two_copies.rs` adds a fourth node, trust through a sibling, and [omission](two-faults.md). The model's node records whether its log lets three commit and whom it has omitted,
and it judges grants with the real `Omissions`. A change of quorum reaches all four in one step, and a configuration of fewer than four ends it at once. View numbers are not
modelled. The counterexamples take fifty steps or more, and a full search cannot reach that far. So there are three kinds of test.

**Searches that run to the end.** Each node answers a ruling in the same step, one node complains of the other site, only one given node can be omitted, and a term has one
poll and one grant. These are restrictions, not sound reductions.

| Start | Highest term | States | Depth |
|---|---|---|---|
| Three of four may commit | 1 | 69,770 | 20 |
| The same, after the witness has put a grant in force and been rolled back | 2 | 468 | 10 |

A search that began after the rollback of an omitted member's sibling was stopped at two million states. **No finished search has both four nodes and a node's old disk in it.**

**Written histories.** Four show that the group goes on where it should. Eleven give a wrong answer with one planted bug and none without it. They are A, B and C of
[the design](two-faults.md), C again with a standby, and histories for `KeepOmitted`, `TrustOmitted`, `ConfirmByOnePeer`, `OmitUnheard`, `AdoptForgottenGrant` and `PollAcrossRestart`.
The model does not run `node/replica`, so five of those bugs are planted in its own node: `TrustLoneDisk`, `OmitWithoutConsent`, `TrustOmitted`, `ConfirmByOnePeer` and `OmitUnheard`.
They show that a rule is needed, and not that the real node keeps it. `tests/histories/omission.rs` plays two of the histories on real nodes, and one with two shards.

**Random walks**, with up to 99 restarts, cuts and delays. A seed takes 200,000 steps, in about 3 s. The tests run three seeds for each of five faults, and `MODEL_SEEDS=100..200` runs others:
a node's old disk with a lagging watermark and with an exact one, a node's empty disk, the witness's old or empty disk, and a standby.
Seeds 3 to 22 of each were run once, kept 2.3 million states, and found nothing.
That is evidence and not proof. The walks find `KeepOmitted`, `LoneSurvivorOfFour` and `TrustOmitted`. They did not lead us to `PollAcrossRestart`, which was found by reading.

**With a standby and a node's old disk together, the walks found [several forks, which are now fixed](two-faults.md#a-standby-witness-and-one-old-disk)**. That walk now runs with the others.

Our first walks found none of the deep bugs in millions of steps. Two changes made them useful. A node keeps its past disks, so that a walk need not guess when to make a backup. And one move lets just
those nodes that lack the newest configuration try to go on.

## It can fail
| Rule dropped | Found | Steps |
|---|---|---|
| A term waits for every oath (`Bug::SkipOaths`, in the real code) | Fork | 14 |
| A copy ignores older terms | Fork | 16 |
| Adopting ends the view | TwoWinners | 6 |
| A restarted node waits for a witness | TwoWinners | 10 |
| A source stands still from the seal on | LostWrite | 10 |
| A restarted node does not trust its own disk | LostWrite | 5 |

## What it found
Both need a node to lose its disk while it deals with a witness that is behind.

1. **The only member's old disk.** If it is rolled back, and turns to a witness that does not know the
   newest configuration, an older one serves again. With a standby that took no fault at the witness
   at all, only a cut, because standbys were told nothing until they decided. Members now tell every
   witness what is in force. What remains, a witness that missed the news or lost its disk, cannot be
   detected by those within reach. A test keeps it on record. The first guess, that only a rollback
   *while* a node is the only member matters, was wrong: a rollback *to* such a time does too.
2. **A fork that nobody uses.** A joiner and its source adopt an admission, and the witness puts it in
   force. Then the witness goes back to an older disk, and the joiner's is wiped or rolled back. The
   next term takes the admission for dead, and builds on the configuration before it. It is not fixed: nobody is left who could know, and the
   source, having adopted the admission, served under neither. A test keeps it on record, and then
   searches on past the fork, with a wipe and with a rollback. The other two checks hold.

The searches in which both lose their disks leave out the first case and no more: a node keeps its disk
while it is or may be about to be the only member, and is not rolled back to such a time. At first they
spared any node that had ever been the only member, which also left out a survivor that loses its disk
after its peer has rejoined.
