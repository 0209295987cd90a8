# A witness waits when it is unsure

**Problem.** A witness that started waited at most 3 s for the manager, and then believed the nodes. If its disk and a survivor's had both gone back, or it was empty and the promoted site was down, old data was served in silence.
Seven listed losses came from that ([L24](bugs/L24-survivor-and-witness-both-old.md), [the restore](bugs/new-restore-is-not-recalled.md), [L26](bugs/L26-replaced-process-wakes.md), [L23](bugs/L23-promotion-does-not-stop-the-survivor.md), [L13](bugs/L13-late-write-is-promoted.md)),
each with a test that was expected to fail. Their proofs that no fix is possible all assumed that a group must serve, with no manager, after every process that knew it has restarted. We gave that up.

**Decision.** A witness does nothing for a group, and answers no question about a watermark, until somebody vouches. The rule is in `membership/proposer/assurance.rs`, inside the proposer, so that the model runs it.

| Option | Why not |
|---|---|
| A longer timer | The manager can be down for longer, and an empty catalog answers at once. |
| Always wait for the catalog | The loss of the third site's machine, which has both by default, would stop a running survivor. |
| Always demand so many running members that the rest could not have gone on | It ends the second remainder below, but a pair would wait whenever one node restarts along with the witness. Only a witness that has never decided demands it, which ends L26's history. |
| Drop the manager's head start of 0.5 s or 3 s | Copies that vouch would outrun a manager that knows better: see `the_manager_shows_that_the_survivor_and_the_witness_have_both_gone_back`. The timers stay, but no longer end a wait by themselves. |
| Let `catalog adopt` end every wait | It copies the nodes' word into the catalog, so a former survivor would vouch for itself. It is refused while a lone survivor waits. |
| A socket file in the witness's folder for the command | Its path is limited to 107 bytes, and it breaks tools that copy the folder. The socket is abstract, and checks its peer's user. |

**Wrong guesses.**
- At first a running member's word lasted for the rest of the run. The model refuted that after 5.9 million states, in 18 steps: a member accepts a split, which becomes active; the witness goes back; the member vouches,
  and then goes back too, before the term has inherited the split. The word now lasts only once no change is open.
- A standby gets no reports, and a survivor that has restarted needs its answer. So a trusted member's progress vouches too, and an intact copy that is out tells every witness its configuration.
- At first only founders that had promised nothing vouched for a new group. In 5 of 6,650 simulator seeds the witness died between their promises and its first decision, and waited. 
  Counting an empty log instead let a replaced process serve, since a group with no volumes logs nothing. A report now says that its copy is founding the group.
- A restore listed a group a moment before it took in the backup's last known state, and could have vouched in between. Both are now one edit.

**Tests.** `membership_model/unsure.rs`, `histories/unsure_witness.rs`, two former known issues in `histories/survivor.rs`, and the five `the_witness_waits_*` in `end_to_end/rollbacks.rs`, which take the place of four scripts.
`survivor_and_witness_both_go_back` now also starts the other site, and shows the first remainder. In all older model scenarios and histories the operator vouches at once, so that no wait hides the failure of another rule.
In the simulator the operator comes only in a run in which a node has restarted, so a wait after a witness's restart alone shows as an outage.
Its manager reminds a waiting witness, as the real one does. Seed 350700285 of `rollbacks`, a blackout during a founding, showed that this was missing.

The model cannot show the first remainder, since its witness has an exact watermark whenever it has the newest configuration.

**Cost.** After a total loss of power a group needs the manager or one command. So does a pair whose witness has lost its disk while one node restarted. The manager's first order lists every group, and not only those that have had a change.

**What remains.** Each needs at least four faults, or a false word.
1. The survivor and the witness go back to after the split, the gateways have forgotten, and the other site's copy vouches while the manager is down.
2. They go back to before the split, while the manager is down and the losing member has run on without hearing of it.
3. A lone survivor is paused, its clone writes and stops, and the witness's disk is lost or goes back while the manager is down. The first process is running, and vouches. So does any replaced member at a witness with an old disk.
4. The catalog vouches, but has gone back too or never heard of the writes, the clone or the promotion. An adoption while no witness is heard makes such a catalog.
5. The operator vouches wrongly.

L13 is unchanged. A promotion always comes from a catalog that knows the group, so its late write needs a catalog that never heard of the removal, as before.
