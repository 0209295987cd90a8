# Membership: members report, the witness chooses

## The problem
In the first design a member asks the witness for a particular change. With several shards no one member
knows which copies are healthy, and requests and answers need retry timers at both ends, for 12,000 groups.

## What was chosen
Each copy sends its whole durable position whenever that changes, with the members it cannot work with. The
witness sends its whole position back in the same way. On a complaint it polls the members, each of which
answers after a disk write, and keeps the most that can work together. There are no retries, a complaint
that is withdrawn simply stops being acted on, and the rules are two small pure types that can be explored
exhaustively.

## Counterexamples found on the way, by reasoning
- **A void grant can come back.** The witness grants {a}, a adopts it and is cut off, the witness voids it and
  gives the group to b. Then it loses its disk. "Every member of the newest configuration has sworn" is now
  true of a alone. So a copy reports both what it *adopted* and what it knows to be *in force*, and a new
  term needs the oaths of both memberships. With that, voiding needs no configuration of its own.
- **A joiner's adoption must not count when a new term looks for the newest grant**, because only the old
  members are sure to be heard by every term.
- **An old disk forgets an oath.** With a standby, a could swear to one witness, be rolled back, rejoin b
  and claim at the other. So a restarted member takes on its mates' oath, and a claim counts only if the
  copies that it removes swore in the run that the claimant last worked with.
- **A one-way cut doubles the wait.** The deaf side goes on giving leases until its own has lapsed. With a
  lease of 1 s that is over 2 s in all, so the lease is 0.8 s.
- **Swearing to a standby can disarm a witness that could still decide.** So a copy swears to another witness
  only if that one hears every member, even when its own is silent.

## Found by running it
- The simulator: a second copy was admitted 35 ms before its connections to the other members were up. They
  complained at once, its site was the preferred one, and the survivor was put out. Now a joiner is admitted
  only when it reaches every member.
- The audit: after rot in both journals, the two damaged logs vouched for each other and the group came back
  rolled back. The simulator allowed only one harmed disk at a time, so it could not have seen that. Now a
  damaged log vouches for nothing.
