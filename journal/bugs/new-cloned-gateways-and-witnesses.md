# Two gateways or two witnesses run with one credential

**Found by** an independent review: `status` said OK beside a cloned gateway, and the promises no longer mentioned the case.

**What can go wrong,** by reading.

| Clone | Effect |
|---|---|
| A gateway, from its disk | The two take each other's connections, so hosts stall and get errors. The log tells their requests apart by run. A grant is bound to the gateway's id, so a claimed name works at both. |
| A witness, from its disk | Each run has terms of its own, so the two only outbid each other. But members count them as one witness, so the check that promises are final is skipped. That matters if a member's disk goes back too. |
| Either, with its memory | The two have one run and one term. Two such witnesses that each reach one site can give a group to both. Nothing that they send differs. |

**Fix.** The manager reports two runs of one process that have each had one of its replies since the other first called. A late call of a run that has ended never shows that. A clone with memory has the same run, and is not seen.

**Not done.** Fencing. Neither run is the rightful one, and a rule that prefers the newer would let a stray start stop the original.

**Test.** `a_restart_makes_no_twin_and_a_clone_is_one_until_it_stops`.

## The spare record of acknowledged writes
`nbd.acknowledged` lies beside the socket, and named no owner. A gateway with another id on that socket would have told the nodes that it had acknowledged those writes. The file `nbd.acknowledged-by` now names the owner, and another's record is set aside until that gateway returns.
The test is `a_gateway_with_another_id_leaves_the_spare_to_its_owner`.
