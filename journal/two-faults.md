# Two ordinary faults, with two copies a site

## The problem
With two copies a site, version 0.2 stopped in four cases in which three copies, or two and the witness, were healthy. Each was reproduced on a lab.

1. A node died while the witness restarted. A new term needed the promise of every member, because the witness's disk might be old.
2. A node restarted while the witness was down. Only a witness could confirm that the node's disk was not old.
3. A node died while the witness was down. Only a witness could remove it.
4. Both sites lost power and one returned. A restarted node believed only a copy at the other site.

All four follow from one rule that we keep: **one old disk, at a node or at the witness, must never give a wrong answer.**

## The design
The four members are a0, a1, b0 and b1, and W is the witness. A decision is safe if every later quorum contains somebody who truly remembers it.
Any one disk may forget, so a later quorum must share two voters with the decision, or one that has not restarted.

| Who decides | Who knows of the decision | What a later term must hear |
|---|---|---|
| W | W and at least two members | Three members and W's own disk, or three members that are trusted |
| A member, while no witness can be reached | At least three members, and all four have left W's term | The same |

- **A change keeps two of four.** A new term can then do without any one member, which cures case 1. A group of several shards always keeps a member of
  each, so one whole shard is a quorum there.
- **A member runs the witness's own code** when no witness can be reached. It removes at most one member at a time, keeps every shard in both sites, confirms a
  restarted node through a trusted peer, and admits copies. It never decides between the sites, so P7 stands. This cures cases 2 and 3.
- **The members take over as soon as they lose the witness**, and not when a node fails. All four promise the new term, which takes two round trips and
  stalls nothing. Counterexample C shows why.
- **Two siblings vouch for each other** if both logs are whole and reach the witness's commit watermark. The witness must still be in the term that they last
  promised, which proves that neither it nor the members decided anything else. This cures case 4.
- **A witness that never restarted takes its groups back** from a single site, if that site's nodes have not restarted since they last heard from the members' term. Without this rule, the takeover would have turned
  "the witness is cut off, a site is lost, the witness returns" into an outage, which it was not in 0.2.

## What cannot be had
In each pair below, the two histories look the same to everybody who is within reach. Going on in the first gives a wrong answer in the second, so the group waits.

**A. One of four members going on alone, and a restarted witness doing without one.** First history: W restarts and b0 dies. Second: W gives the group to b0 alone,
b0 takes writes, W returns on an old disk, and b0 is cut off. Only one of the two abilities is safe. Version 0.2 had the first, and we chose the second: a
witness that restarts as a node fails is two faults, and three nodes that fail within one second are three. Three nodes that fail one after another still leave the fourth serving,
and so do three that return with empty disks.

**B. One copy a site.** First history: both sites lose power, and a returns. Second: W is cut off, a's disk is copied, both sites take writes, both lose power, and a returns on the copy.
W is not on the write path, so its watermark cannot tell the two apart. Likewise, with W down, a cannot tell a peer that merely restarted from one that went on alone and was then rolled back.

**C. The witness and a node failing in the same moment, and both staying down.** First history: both sites lose power, and a0 and a1 return. Second: W is cut off just as a0 dies, the other three go on and take
writes, site b goes dark, and a0 and a1 return, a1 on a disk from before the decision. So the members may remove a0 only if a0's disk already records that it has left W's term. That takes a few
milliseconds after the witness's process ends, and about 0.8 s after it falls silent. In the other order, the witness needs about 1.1 s to remove the node. If both fail inside that window, the group
waits until either returns.

## What the model found
The first version of these rules gave wrong answers with one old disk, in nine ways. Each is a test in `membership_model/two_copies.rs`, as are A, B and C.
D, E, F and H were found by reasoning and confirmed in the model. G and I to L were found by its random walks, each after the earlier ones had been fixed.

**A member's term must leave a witness's grant alone.** It now decides nothing while any member that it hears has adopted one. So if the witness dies between a grant and its
coming into force, the group waits for it, as it did in 0.2.
- **D.** a0 promises a member's term and is rolled back. Still in W's term, a0 and a1 adopt a grant, which W puts in force. Then a1 promises too. The member's term takes the
  grant for void, on a0's earlier word, and goes on with a1, b0 and b1. W lets a0 go on alone, and both serve.
- **E.** a1 and b0 adopt a grant, and W dies. A member's term inherits it, and they take writes. Only two disks know of that. a1 is rolled back, and W goes on with a0, a1 and b1.

**A member's grant can be in force and be voided too.** All its members adopt it, the proposer puts it in force, and one member is rolled back before any other has heard so. A later term
sees what it would see if that member had never adopted, and must be able to go on. This fork cannot be prevented, so it must be harmless. But news of the voided grant can still arrive, from
its proposer or from anybody who heard.
- **F.** The members of another shard hear the news after they have promised the later term, and serve. The later term keeps only the copy of that shard which the voided grant had removed.
  Now a copy that hears of a member's grant after it has promised a later term does not serve until a term with a quorum has confirmed that configuration.
- **G.** The good copies adopt the later term's grant, and then hear the news. None remembers adopting the voided grant, so each takes its own image for stale, and the old disk is the only member left.
  Now a copy that has adopted a later grant keeps its image.
- **H.** W makes a grant, hears the news before that is in force, and confirms the voided grant after all. Its next term inherits its own grant, which names the removed copy. A witness now drops such a grant.
- **I.** A member's term voids the grant and goes on without b1. Then b1 hears the news and passes it to W. The voided grant has three members, so W takes it back from b1 alone.
- **J.** Only a0 hears that a grant of three members is in force. W lets a0 go on alone, and a0 takes writes and is rolled back. The members void the grant and go on without asking W. Now a
  witness leaves one member alone on top of a member's grant only if a second member has told it that the grant is in force. That cures I as well. It costs a wait when the witness is
  cut off, the members remove a node, and then two of the remaining three are lost before the witness returns.
- **L.** b0 and b1 promise W's new term, having adopted the grant. They then turn to a later member's term, which confirms the grant, and take writes with a0. a0 is rolled back and completes W's quorum. W voids the
  grant and goes on with a0 and the removed a1. Now a term that voids a member's grant on one node's word must keep, in each shard, a copy that adopted it. That also cures the
  short forms of F and H. Their rules are still needed once a further grant has replaced the adoptions of one shard, and the other is unheard.

**An oath that is carried over must come from a run that was trusted.**
- **K.** a1 promises a member's term and hears no more. The others remove it and take writes. b1 is rolled back and reports to W, still in W's term. To W, a1 and b1 have both run since that
  term, so it takes the group back from them. b1 could not have become trusted in that term without hearing of the members' term from a peer, so W now asks that it was.

The model also showed that a witness which takes a group back after a complete takeover need not ask that the nodes be trusted. They have heard from the members' term in their present runs, which is enough, so that condition is gone.

## What a lab found
**A standby needs every member's promise.** It used to do without one, as a restarted witness does. But the witness that it replaces may still be running, which is counterexample C again. On a lab we
paused W, and paused a0 0.65 s later, so that the standby still had a connection to it. The standby went on with the other three. Then a1 was rolled back, W gave the group to a0 and a1, and they served old data.
A witness now does without a member only if the others know of no second witness, or have heard this one decide and have promised no other since.

**The witness takes a group back from any of its earlier terms.** It used to do so only from the very last. If it was cut off, came back to one node or one site for a moment, and a site was then lost, the group
stayed down for good, where 0.2 had gone on. The argument never needed the last term: it needs nodes that were trusted in some term of this run that had its quorum, and that have promised no other witness since.

**The members could fail to agree on a proposer.** With W down and a0 cut from site b only, site a reported to a0 and site b to a1, so neither had a quorum. A member now reports to itself if all the others but one
do. Its term then removes the node that is cut off, where a witness might have kept the preferred site whole. A group of several shards still waits in this case, because the other shards' nodes at site a go on reporting to a0.

**A standby widens the window of C.** The members reach it, so they do not take over, and they turn to it only after a second. A node that fails in that second stops the group even if the witness's process simply
ended, as it did in 0.2. If the others have promised the standby by then, only that node's return helps.

**The takeover costs little.** With 3,000 groups on a busy machine, the longest write took 0.14 s as the witness was killed and 0.08 s as it returned, against 0.03 and 0.06 s in 0.2. Each was one run.

## Options that were not built
- **Plain majorities of five voters.** It has no window, and is simpler. But it gives the wrong answer of C, unless case 4 is given up.
- **Trusting the witness's disk after a restart.** It cures case 1 with one line, and forks the group in the second history of A.
- **A standby witness process in each data site.** It needs no change to the protocol, but such a witness could decide a split in favour of its own site, and operators would have two more processes to run.
- **Never voiding a member's grant on one node's word.** F to J and L could not happen. But a proposer that died one adoption short of its grant would stop the group for good, with no disk at fault.
- **Removing a node as soon as its connection closes, to narrow the window of C.** A reset does not prove that the process has ended, so its lease of 0.8 s must still run out. That would save 0.2 s of the 1.1 s.
- **Recording the takeover in the configuration.** The proof is shorter, but every group would stall for a view change whenever the witness came or went.

## What it costs
Case 4 adds one rollback that cannot be detected: both disks of one site restored together, to a point that the witness does not know to be old, while the other site is down.

One pair of faults that 0.2 survived is now an outage. The witness is cut off from site b only, and a0 is then lost. The witness hears a1 alone, which may not go on by itself (A). The members have
not taken over, because site a still reaches the witness, so b0 and b1 are no quorum either. The group waits until a0 or the path is back. The simulator showed this in 131 of 200 such seeds, about the share with one shard, and in none with 0.2's quorum. There are two
ways out, and neither is built:

- **Site a leaves the witness when site b says that it has lost it.** No quorum changes. But the witness can take the group back only from nodes that have not restarted. So a dip in power at site a
  would become the outage.
- **Site a forwards site b's reports and rulings.** The witness then hears every member, and nothing else changes. It needs new messages, and a witness that believes one node about another.

## Wrong guesses
- We first let the witness take a group back from one site only after a complete takeover. If a site was lost in the few milliseconds of the takeover, the other had left
  the witness's term and could never return to it: 4 of 4,000 seeds of `--scenario availability` failed. Nodes that have run since the witness's previous term, and have promised no other witness, now carry
  that term's promises over to the next.
- A node that had just started reported to a member only once it had a sign that the members had taken over. In case C they cannot take over without it, so its return changed nothing
  until the witness was back too. A lab showed that. It now reports to a member after a second without a witness.
- We first let a term inherit only the newest grant that it heard of, as before. With a member unheard, two terms could then disagree about an older grant that all its members had
  adopted. A term now takes the newest grant that is not provably void.
- We first called a grant void as soon as one of its members had promised without adopting it. For a grant made by a member, no witness's disk backs that up, so one old disk could
  hide a configuration that another shard was already serving under.
