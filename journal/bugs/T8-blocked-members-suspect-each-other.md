# With no witness, three members that had waited long for a dead one never went on without it

**Found by.** CI, in which the audit's `witness_then_node_lost` failed once on an overloaded machine. The test was right.

**How it showed.** With two copies a site, the witness was killed and a node lost power 3 s later. In one lane the shards omitted that node after 3 s, where 1 s is usual.
In the other they were still waiting after 93 s. Their journals showed that `Quorum::AllButOne` had committed, and that no member had ever chosen whom to omit.

**Cause.** A member is suspected after 1 s of silence, and one that is blocked, because it cannot reach a third, after 3 s. A member omits another only if it has just one suspect, so omission relied on that order.
But a node that is short of CPU time asks for up to 3 s more, and gives as much to its peers. If the dead node had asked for over 2 s, or the others' own patience ended while they waited, they suspected each other no later than they suspected it.
Each then had three suspects and omitted nobody, so each stayed blocked and stayed suspected. The shard waited for the node or the witness to return. No data was at risk.

**Fix.** A member that cannot reach another leaves out, when it chooses whom to omit, the suspects that are only blocked. The choice then does not depend on which was suspected first.
What it reports to a witness is unchanged. The safety of an omission rests on leases and view numbers, and not on that choice.

We first suspected the connections between different lanes that opened 3 s after the loss. They open whenever a member has a suspect, so they only dated the first suspicion.

**Test.** `a_member_that_dies_after_asking_for_patience_is_omitted` and `members_that_were_starved_omit_a_dead_one_when_their_patience_ends`, among the protocol's histories.
Without the fix, the first passes after a wait for a core of 330 ms, and fails after one of 340 ms.

**Cost.** None was found.
