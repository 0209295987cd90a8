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

## What is still wrong
**Two witnesses that take a group from each other twice, and one old disk, can fork it.** The simple form is cured. In it, W puts a grant to a0 and a1 in force, and a0 is rolled back to before it adopted that.
The standby saw just what it would see if a0 had never adopted, took the grant for void and went on with site b, while W went on with a1. Version 0.2 has the same rule. A witness now waits if another witness's
grant is denied only by one copy that is not trusted. The witness that made the grant can still void it, so its return, or a replacement with its id, ends the wait.

That exception is what remains. The standby may have inherited W's grant and put it in force, with no member yet told. If a0 is then rolled back and W takes the group again, W voids its own grant, and both witnesses
have a configuration in force. The model's walk `a_node_has_an_old_disk_and_there_is_a_standby` finds this, and is marked as ignored. It needs a listed standby, and cannot happen without one.
Dropping the exception would leave groups with no old disk waiting for a promotion. The likely cure is the one that Paxos has: a witness that inherits a grant proposes it again in its own term before it uses it.

## Wrong guesses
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
