# A dead disk, and the trip to the witness

**Problem.** With one copy a site, a dead disk leaves its groups at one site until the repair is due. Each write and read then goes to the witness, which takes six times as long, although the disk's site has other nodes 1.5 ms away.
The aim was a median within 1.3 times the usual, five seconds after the fault. The condition was a design as safe as today's.

**What today gives.** A promotion needs only the witness and the promoted copy. Those are also the only recorders. So once it is active the survivor commits nothing, even if the operator was wrong that it is off, and whatever the clocks and the witness's disk have done.

## The model
The model of membership takes leases to do their job, so it cannot show this. A small one of its own visits every history of a survivor, a witness, the absent copy and a spare node ("Model the ways in which a spare node could record for a survivor").
It has none of the real code. `histories/one_trip.rs` replays its first row with that.

| The spare records, and a promotion | Both sites write after | The promotion waits for the spare after |
|---|---|---|
| Ignores it | A wrong promotion | Never |
| Waits out its lease from the witness | The same, and clocks that stand still | Never |
| Stops it if the witness or the catalog lists it, as with a copy that is placed within seconds | The same, a witness that has lost its disk, and an old catalog | The spare fails |
| Stops it always, since the absent copy knew it beforehand. Only a witness that has run since then can rule it out. | Never | The spare fails, and it was used or the witness has restarted |
| The same, but the operator may do without it | A wrong promotion, and a cut that hides the spare too | Never |
| *Today* | Never | Never |

**No design has both of today's answers,** and that is no accident of these five. A commit that needs neither the witness nor the absent copy has no process in common with a promotion that needs only those two.
So either a promotion hears a third process, or it rests on clocks. The copy left before anybody chose the spare, so only one that was named beforehand is known whatever the witness has forgotten.

## The decision
It was not built. The fourth row is the only one that never gives a wrong answer. It makes the recovery from a lost site depend on a node that holds no data, in the site that has just had a fault, and the way out of that wait is the fifth row.
It also needs a new kind of placement in every configuration. That is a high price for ten minutes of slower writes.

Two copies a site avoid the trip. So does a shorter `repair_after`, since a new copy records as soon as it is placed. That copy has the first row's weakness, which the fault model lists under M4.

## Where it stands in 0.5
**The aim of 1.3 times is missed, and no remedy was built or measured.** Only the model above exists. With one copy a site, the groups of a dead disk go to the witness for each request until the node is back, or until their new copies are placed after ten minutes.
With the witness 10 ms away and the sites 1.5 ms apart, that is about 11 ms for a write in place of 1.9.
