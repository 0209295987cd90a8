# Two ordinary faults, with two copies a site

## The problem
With two copies a site, version 0.2 stopped in four cases in which three copies, or two and the witness, were healthy. Each was reproduced on a lab.

1. A node died while the witness restarted. A new term needed the promise of every member, because the witness's disk might be old.
2. A node restarted while the witness was down. Only a witness could confirm that the node's disk was not old.
3. A node died while the witness was down. Only a witness could remove it.
4. Both sites lost power and one returned. A restarted node believed only a copy at the other site.

All four follow from one rule that we keep: **one old disk, at a node or at the witness, must never give a wrong answer.**

## The design
The four members of a shard are a0, a1, b0 and b1, and W is the witness. Only a witness ever changes the configuration.

- **A change keeps two of four, in each shard.** A new term can then do without any one member, as in Flexible Paxos. This cures case 1. A standby still needs every
  member, because the witness that it replaces may be running.
- **While any member has no witness, three of four may commit.** The sequencer logs that rule, and the entry commits at all four, so each knows durably that it may be
  left behind. If one then fails, the others wait out its leases and open a view that *omits* it. Every write is still in both sites, and nobody decides between
  the sites, so P5 and P7 stand. This cures case 3. When all have a witness again, it removes the omitted member, or the log returns to four of four.
- **A member that may have been omitted is never believed alone.** The witness must keep two trusted members of the shard, and a restarted node needs one more log
  to agree with its own.
- **The other three members confirm a restarted node.** Any newer configuration would have kept one of them. An omitted member is resynced and readmitted
  without a witness, since that only gives a member a newer image. This cures case 2.
- **Two members of one site vouch for each other** if both logs are whole and reach the witness's commit watermark. This cures case 4.

The code is in `node/replica/omission.rs` and `membership/quorum.rs`.

## Promotion
A promotion must not say that an omitted copy has every write from before the split. The simulator found that it did, once in a long run.

- **A configuration records which of the copies that it removes had been omitted.** Comparing the log's length with the witness's watermark was not enough: the
  watermark lags, and an omitted log may end in entries that never committed. An omission can begin after the members have answered the poll, so a member refuses a grant
  that lacks one, and the witness polls again. We could instead have marked every copy that leaves while three may commit, but most of those lack nothing.
- **A member that may have been omitted is current only if one trusted peer, or two with whole logs, know of no such omission.** One sibling used to be enough, though it may have been rolled back.
- **One sound member cannot restart a shard while three may commit.** The three harmed disks may have held writes that it lacks, so the operator must accept an older image.

## What cannot be had
In each pair below, the two histories look the same to everybody who is within reach. Going on in the first gives a wrong answer in the second, so the group waits.

**A. One of four members going on alone, and a restarted witness doing without one.** First history: W restarts and b0 dies. Second: W gives the group to b0 alone,
b0 takes writes, W returns on an old disk, and b0 is cut off. Only one of the two abilities is safe. Version 0.2 had the first, and we chose the second: a
witness that restarts as a node fails is two faults, and three nodes that fail within one second are three. Three nodes that fail one after another still leave the fourth serving,
and so do three that return with empty disks.

**B. One copy a site.** First history: both sites lose power, and a returns. Second: W is cut off, a's disk is copied, both sites take writes, both lose power, and a returns on the copy.
W is not on the write path, so its watermark cannot tell the two apart. Likewise, with W down, a cannot tell a peer that merely restarted from one that went on alone and was then rolled back.

**C. The witness and a node failing in the same moment, and both staying down.** First history: both sites lose power, and a0 and a1 return. Second: W is cut off just as a0 dies, the other three go on and take
writes, site b goes dark, and a0 and a1 return, a1 on a disk from before those writes. So the others may omit a0 only if a0's disk already records that they may. That takes a few
milliseconds after the witness's process ends, and about 0.8 s after it falls silent. In the other order, the witness needs about 1.1 s to remove the node. If both fail inside that window, the group
waits until either returns.

## The design that we built first
From `1514012` to `a15aeeb`, a member ran the witness's own proposer while no witness could be reached, and removed nodes from the configuration. It reused tested code,
passed the simulator and the lab, and cured all four cases. But a group then had two kinds of term, and only one had a witness's disk behind it.

| | Member as proposer, `a15aeeb` | Omission |
|---|---|---|
| Who changes the configuration | A witness, or a member | A witness |
| Wrong answers with one old disk, found and each given a rule | Nine, five of them by random walks of the model after the earlier ones were fixed | Five, below |
| A witness returns after a site was lost | Needs rules to take the group back | It never lost its term |
| W is cut from site b only, and a0 is lost | An outage that 0.2 did not have, in 131 of 200 seeds | A stall |
| The nodes disagree on who reaches whom | They must agree on a proposer, which failed for groups of several shards | Each shard omits by itself |
| A node that W has removed returns while W is down | It is admitted | It waits for W, as in 0.2, while the other three serve |

Most of the nine had one cause. A member's change could be in force and yet be voided by a later term, if one of its members was rolled back before the others heard. The fork could not be
prevented, so every path by which old news of it might arrive had to be made harmless, one at a time. We had no reason to think that the ninth path was the last.
So we asked what design could not fork, and the answer was one in which the members change nothing that a witness decides. The journal at `a15aeeb` has all nine histories.

## Options that were not built
- **Plain majorities of five voters.** It has no window, and is simpler. But it gives the wrong answer of C, unless case 4 is given up.
- **Three of four at all times.** It has no window either, and would hide one slow disk. But no single member could then be believed, so a site that returned alone with one old disk would give the wrong answer of C.
- **Trusting the witness's disk after a restart.** It cures case 1 with one line, and forks the group in the second history of A.
- **A standby witness process in each data site.** It needs no change to the protocol, but such a witness could decide a split in favour of its own site, and operators would have two more processes to run.
- **Removing a node as soon as its connection closes, to narrow the window of C.** A reset does not prove that the process has ended, so its lease of 0.8 s must still run out. That would save 0.2 s of the 1.1 s.

## What it costs
- Case 4 adds one rollback that cannot be detected: both disks of one site restored together, to a point that the witness does not know to be old, while the other site is down.
- While three may commit, a site that has only one running member cannot go on alone. That takes the witness, a site and a node.
- Each group logs one entry when the witness goes and one when it returns.

## A standby witness and one old disk
A standby makes two proposers that may both be running, each with its own memory, over acceptors of which one may forget. The model found three ways in which that forked a group.

1. **A member forgets a proposal that is active.** W makes a proposal to a0 and a1 active, and a0 is rolled back to before it accepted. The standby saw just what it would see if a0 had never accepted,
   took the proposal for void and went on with site b, while W went on with a1. Version 0.2 has this defect.
2. **A member's denial is older than the proposal.** a0 promises the standby, is rolled back, and then accepts W's proposal. The standby still holds the earlier report, which denies it.
3. **The author voids what the other witness has inherited.** The standby makes W's proposal active and tells no member yet. a0 is rolled back, and W takes the group again and voids its own proposal.

Our first rule believed a denial if the member was trusted. That cured only the first case: the report in the second is trusted too. Two rules now replace it.

- **A proposal names the incarnation of each member, and no other incarnation may accept it.** A denial from that incarnation is final, whatever happens to the disk later, and no other denial
  is believed of another witness's proposal. This cures the first two cases. It also lets a standby believe a joiner, which is never trusted.
- **A witness that inherits another's proposal has its members accept it again first,** as in Paxos. The author then finds that record, and inherits the proposal too. This cures the third.

A proposal is also void once a later term has made another. Without that, two witnesses could each wait for the other to void its own (seed 8411036389).

| Rules | Random walks of the model, 200,000 steps each |
|---|---|
| A trusted member's denial is believed | A fork within the first 3 seeds |
| That, and accepting again | Passed those 3 seeds, and forked in each of six batches of 40 |
| Incarnations, and accepting again | No fork in 360 seeds |

We considered three other designs. A standby that takes over only when no proposal is pending would stop a group whose witness dies during an admission. Polling every member a second time
needs one more round at both witnesses. Removing standbys would be simplest, but operators would then have to replace a dead witness before the next fault.

**A fourth fork turned up later,** when the walk was allowed more rollbacks (seed 39). In a configuration of three, b0 promises the standby and is rolled back. b1 vouches for it, and W leaves the group
to b0 alone. Only then do a1 and b1 promise the standby, which still holds b0's report and leaves the group to a1. The rule that a removed member must have promised in the incarnation that the winners
last met did not help, because a1 had never met the new one. Asking b1 too would not do, since a member can vouch without hearing an answer.

A rolled-back member adopts the promise of the peer that vouches for it, so its promise is final once all its peers have made theirs. **A term that may replace another witness's now begins with a health check,
and relies only on the promises of members that have answered.** That is the second round which we had hoped to avoid. It costs one round trip and one sync, and nothing where only one witness is listed.
If a site is lost within that round, the standby waits for it, as it would if the site had been lost just before.

**A fifth fork** came from the walk with one copy a site (seeds 5015 and 5077). The health check came after a proposal was inherited, so it did not guard that step. W proposes a0 alone, gives that up,
and starts a new term, which b0 promises. The standby takes over and goes on. a0 then returns on a disk that holds the abandoned proposal and promises W, which inherits it on b0's early promise.
We first thought of ignoring a proposal when a later one of the same term is reported, but only a0 need ever have accepted the later one. Running the health check before the inheritance cured that, and the same walk then found two more.

- **Seed 5089.** b0 promises the standby, is rolled back, and gets the group from W. a0's promise completes the standby's quorum, and b0's second promise, which shows W's proposal, is no longer examined.
  **A term that may have a rival now stays in `Preparing` until every member has answered its health check,** and starts the check again if the proposal to inherit changes. That also covers the fourth and fifth forks,
  so the record of who had answered is gone. A member that dies within that round now holds up the term, as one that died just before it always did.
- **Seed 5014.** One term proposes b0 alone, then a0 alone, then both. A witness inherits the first. a0 is rolled back to the second, which the next witness prefers as the later one. **A proposal that has been accepted
  again now outranks the others of its term,** and a witness has its own proposals accepted again too, which a history written by hand showed to be needed.

**Two more forks were found by trying to write down why the rules are safe.** No walk had reached either. Both came from recording a reacceptance as a flag, outside the order of terms.

- **A reacceptance was asked for too early.** W abandons a proposal of a0 alone. b0 promises the standby, is rolled back, and gets the group from W. On b0's early promise, the standby has a0 accept the abandoned
  proposal again, which then outranks the active one. The cure for seed 5014 had caused this. **A term now asks for reacceptances only once its promises are final.**
- **A void proposal hid an inherited one.** W abandons a proposal of a0 and a1, and in its next term makes one that only b0 accepts. a0 is rolled back to the first, and W restarts and inherits it without hearing b0.
  The standby saw b0's proposal as the later one, found it void, and went on from the old configuration. **A member now records the term of its reacceptance, and a proposal belongs to that term,** as in Paxos.
  That replaces the special rank of seed 5014.

**The argument** is now that of Paxos, with two additions for the old disk. Suppose that term t has made P active, so that every member of P accepted it in t. A later term hears at least one of those members.

1. If no disk is old, that member reports P with a term of at least t. By induction, any other proposal on the same base has an earlier term, or an earlier epoch of t, so P is picked.
2. The member may have forgotten P. A witness that hears only some members is the one that decided last, and its own disk is then sound and has P. Any other hears every member, so a second member of P reports it,
   and one denial from a new incarnation does not void it. A configuration of one member has no second, which is the history below.
3. The member may have promised the later term, forgotten that, and then accepted P. It was trusted again before the last of its peers promised, so its answer to the health check, which follows all the promises, shows P.

This is an argument and not a proof. Its weakest steps are that `has_sole_witness` identifies the witness that decided last, and that a trusted member has adopted a peer's promise. The model has one shard and no promotions.

Every inheritance costs one round trip and one sync, even with one witness. It needs only the proposal's members, whose promises it needed anyway, but one that dies within that round now holds up the term until it returns.

**One history remains that these rules cannot detect.** W leaves a group to a0 alone, a0 is rolled back to before that, and a standby that was never told of it takes over. The members that were
removed know nothing, so this looks like a group in which nothing happened. Members tell every witness of each new configuration, so the standby must also have been out of touch, which makes its disk a second
old one. The model's walk with a standby leaves this history out (`forgets_lone_membership`), but only while neither the removed members nor that witness know of the configuration.
The real nodes and witnesses [wait for W](bugs/new-standby-forgets-a-split.md) in that history, by rules that the model checks in `former_witness.rs`, with one copy a site.

## Wrong guesses
- **We let the two members of a site vouch for each other,** so that a site could return alone after a loss of power everywhere. Both disks can lose their last moments together, so [that rule is gone](bugs/L11-sites-disagree-after-a-rollback.md).
- **We thought that one of two winners is always there to stop the other three.** It is, unless it is rolled back. a0 and a1 win, a0 forgets that, and a0, b0 and b1 omit a1. A witness that had been
  replaced could confirm a0, and so could its peers if the grant reached a1 late. Now a member omits only a peer that it has heard in its present run with no grant adopted, and that peer
  refuses a grant of two that is older than their connection.
- **We let a poll outlast a member's restart.** a0 answered while it could not be omitted, and was then omitted. a1 answered from an old disk, and the two won. A member's new run now starts the poll again.
- **We let one member of a shard go on alone if other shards made up the quorum.** That member could return on an old disk to the three that it had left, and they would confirm it. Each shard now keeps two.
- **We thought that a view's number could stay one above the newest log's.** That holds only while every view has every member. An omitted member could enter a view that the others never completed,
  and so hold a higher number than the view that went on without it. Its old log then counted as the newest. The simulator found this at its 786th seed.
  The members now promise a number durably first, as in Viewstamped Replication.
- **We cleared a member's name from the list of the omitted only in the next view.** A member that crashed as that view opened kept the name, and refused a configuration
  that was sound. A name is now dropped as soon as that member shows a log from the same view or a later one.
- **We expected a whole site always to be a possible winner.** If its only member of a shard may have been omitted, it needs a member from the other site. With that site's
  other shard gone, the witness found no configuration, in 7 of 4,000 seeds of `--scenario counterexamples`. The partial site now stays, since it has no ordered image to lose.
  At first only a member that was out counted as a lost image. One that was omitted and rolled back to before it had consented could neither join a view nor be chosen, and kept the group down in 1 of 42,000 seeds.
- **We judged the witness's choice before it had its second member.** After three seconds of a split every member also suspects its sibling, so the first choice is one member, which is refused if it may have been
  omitted. A witness that returned to such a split left the group down until the link healed. A million seeds missed this, because their storms heal in the end and no script demanded a winner. An audit from outside found it.
- **We let a standby do without one member, as a restarted witness does.** On a lab we paused W, and paused a0 0.65 s later. The standby went on with the other three. Then a1 was
  rolled back, W gave the group to a0 and a1, and they served old data.
