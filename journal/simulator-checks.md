# How the simulator judges a run

All of this was reasoned; no alternative was built and measured.

## The problem
A million seeds must fit in minutes on one machine, which leaves some tens of milliseconds for each.
In that time a run has to check linearizability, write order on crash images and durability, with
writes that fail, gateways that die, and promotions that are allowed to lose data. And a failure
has to point at the moment when things went wrong.

## Linearizability
- **Search over linearizations** (Wing and Gong; Porcupine). General, but exponential in the number
  of open writes, and a failed write stays open for ever. It can only run at the end.
- **Unique values** (Gibbons and Korach). Each sector of each write carries its tag, so a read names
  its write, and the check is that no two writes must each come before the other. It is linear for
  each sector read, and runs as each answer arrives. **Chosen.**

The rule that a failed write never lands on top of a later one is one more edge in that order. Only
pairs are compared, so a longer cycle through such edges would be missed. Zeros cannot be unique: a
read of zeros passes if any write of zeros explains it. Both gaps can miss a bug, and neither can
raise a false alarm.

The same order judges disks. An image is a read of every sector: P1 asks that it lack nothing known
so far, P4 nothing known before its newest write was issued, and P2 nothing known before the split.

## What the checkers may know
Looking inside the machines would find bugs sooner, but would repeat the protocol's own assumptions
and break at each change to it. The checkers see only requests and answers, the statuses that the
manager gets, and what real recovery makes of a clone of a disk after a power loss.

## Promotion
A promotion forks history, so plain linearizability fails by design. Ending the checks there would
leave the return of the old survivor untested. Instead the promoted images are checked first (P2,
P4). Then each write since the split becomes optional, but may not appear later if it is gone.
A request that may have been served in part before that moment is not held against either history.

## Which faults, and when
With every kind of fault on in every seed, a group is seldom well enough to resync. So each seed
draws a subset. The windows that matter (between a grant and its adoption, or a seal and its
admission) last milliseconds in a run of half a minute, so random times would seldom hit them. A
hand-written list of windows would miss those that nobody thought of. Instead any message, record
or change of status can trigger a fault, with a chance that falls as the run sees more of that kind.

Faults that destroy information are rationed by `faults/budget.rs`: one harm at a time, of a kind that
a mirror can survive. A standby that nobody could reach is a witness with an old disk, so with a standby
listed, nodes are harmed only once the members have had the chance to inform it.

## Beyond the budget
The first 100,000 seeds all passed, and every one kept to that budget, with tiny volumes and fixed
seats. Unlike the rest of this entry, what follows was run. Each widening found faults within 30,000 seeds:

| Added | Found |
|---|---|
| A calamity: several disks rolled back, rotten or wiped at once. Errors are allowed, wrong data is not | A rolled-back log vouching for a damaged one; two damaged copies promoted together; two states that nothing could get out of |
| Harm to nodes, and promotion, with a standby listed | A deposed witness that kept a joiner, and that the manager took to be in charge |
| Moves, new shards, a change of preferred site, clean shutdowns | Three more stuck states, and exposure that went back to zero |
| Volumes of up to 16 MiB over a narrow link; the wire encoding; deleting a group | Nothing |

After a calamity nobody can say what a harmed disk should hold, so a promotion of one makes every
earlier write optional. What it serves must then stay, and the copies must end up alike.

Still out of reach: more than two groups, so the bound on groups per poll, and throughput that would fill
a shard's window.

## A million seeds
Seeds 0 to 999,999 are 16.5 billion events and 6,900 simulated hours, and take about 7 core-hours. The first such run
(`ec2d3fb`) failed 25 seeds, after tens of thousands had passed. So "a few thousand pass" says little.

| Seeds | Cause | Done |
|---|---|---|
| 7 | A restarted survivor reported its exposure only once trusted, and trust could not come | It reports at once |
| 3 | Rival promotions through two witnesses were ordered by a random nonce | Ordered by term, and above the manager's newest |
| 4 | Two states in which not even a promotion was granted | Both can be promoted |
| 1 | A mend put an image ahead of its log, and `verify` raised a false alarm | It waits for the log |
| 6 | The sluice took jitter for a queue, and large writes stalled at a clean stop | A floor in noise |
| 2 | Large writes timed out on a slow disk | A larger drip; and the simulator's batches were too small to carry the load at all |
| 2 | A rollback that the witness had not yet heard of, or not yet saved | Undetectable. The simulator no longer causes it, and docs/promises.md names it |

The second run (`0a5af76`) failed 3, and 50,000 seeds with `--scenario decay` failed none:
- A source that took over again resumed a layer in which another had staged a lost block. Fixed.
- A write was taken 1.01 s into an isolation, where the checker allows 1 s. A cut had just healed and delivered heartbeats
  from a witness that had died meanwhile, so the lease was good. The checker overlooked that, and was mended (`55669a0`).
- A read stalled 0.8 s during a clean stop, where 0.5 s is allowed. A chunk read just before its shard froze waited behind another group's. Fixed (`7200655`).

The rarest of the 157 states that are counted, by the seeds in a million that reached them:

| Seeds | State |
|---|---|
| 3,696 | A damaged log is vouched for by another member |
| 4,845 | A cut within one site is arbitrated |
| 6,899 | A lone survivor's disks are emptied |
| 10,323 | A promotion is refused because a current copy is reachable |
| 11,024 | A disk is rolled back in a calamity |
| 14,423 | A resync waits for room |
| 15,158 | A new term inherits a grant that all had adopted |
| 16,246 | A resync finds a block lost at every member |

## Later runs
**A wrong guess.** At seed 18132 a large write took 576 ms after a clean stop. The sluice was blamed and changed (`036d757`), and the seed
passed. Then seed 125414 failed in the same way. The cause was the simulator's tiny journal, which takes 32 KiB in each sync. Of 300 seeds of
just that scenario, 15 failed before the change and 10 after it, and with batches of the real size none did either way. The change was
undone (`65ca242`), and the scenario has the real batches (`9cc36b9`). Any change reshuffles a seed, so its passing proves nothing.

**At `5e90b83`,** seeds 5,000,000 to 5,289,999, and 29,000 with `--scenario decay`, were 5.4 billion events and 2,170 simulated hours, in 20 minutes on 11 cores.
None lost a write or gave a wrong answer. One did not converge, 5102635, because the simulator broke its own budget: it emptied one
site's disk, and then switched the other site off for good. It now leaves that site on, and the group recovers.

**On `79b96dd`,** 1 seed of 50,000 [lost a write](damage-is-remembered.md) after both copies' journals had rotted.

**On `eb06d6f`,** 400,000 seeds from 30,000,000, and 20,000 each with `--scenario decay` and `--blips`, failed once: [a resync was resumed
wrongly](milestones.md). On `40a1227`, which mends that, 80,000 fresh seeds passed. So did 40,000 with the weather changed to restore old disks
all the time, but those passed before the fix too, and so show nothing about it.

**Full disks.** At first, any seed in which a disk had ever been full excused every `NoSpace`, and every clean exit of that node's site. Now `NoSpace` needs
a write that carries data, and a member of its shard that was full at most two leases before it. A clean exit needs a member that was full at most two leases before the
change was granted. The time of the grant is used because a cut can keep a grant from coming into force for any length of time.

A later review found that this still excused `NoSpace` for a trim, which is how a host makes room. Only a request with data may now get it.

**On `a12e70c`,** 2 of 850,000 fresh seeds failed. The traces show that both were faults of the simulator.
- *Seed 7711156734, "an older image was promoted unannounced".* The witness's disk hung while it saved one promotion. The operator, who saw no
  result, asked again, was told of an older image, and accepted it. The disk then recovered, the first promotion was announced, and the checker
  spent the consent on that one. A consent now names the newest era in force at any witness when it was given, and covers the first promotion
  after that era. It still covers only one, and no longer covers a promotion that was in force before it.
- *Seed 7711074069, "no convergence".* The operator kept a site off, to promote one group. The survivor of a second group had just adopted the
  admission of a copy at that site, and then both witnesses restarted. A new term cannot know whether that admission came into force without
  hearing from the joiner, so the group rightly waited. But the operator would not switch the site on until every group had served for 2 s.
  It now leaves out a group that was not promoted and whose witness says that it waits for that site. No checker changed. We did not have the
  operator promote such a group, because that would hide a witness that waits for no reason. The table of what costs availability had left
  this case out, and now has it.

## Long runs for 0.3
Each run was 1,080,000 mixed seeds, and 48,000 of each of seven families, on 192 cores in about four minutes. Runs of 10,000 to 30,000 seeds had been clean before the first.

| Commit | First seed | Failed | Wrong answers | Did not converge | Other |
|---|---|---|---|---|---|
| `a9065b6` | 8,100,000,000 | 79 | 3 | 60 | 16 |
| `eb3f690` | 8,200,000,000 | 13 | 0 | 12 | 1 |
| `db2c2bb` | 8,300,000,000 | 2 | 0 | 2 | 0 |
| `2757b8d` | 8,400,000,000 | 6 | 0 | 2 | 4 |

Two of the wrong answers were fenced writes after a promotion (`2f27371`), and one was the promotion of an omitted copy that was said to lose nothing (`34398d1`). Most of the groups that did not
converge had several harmed disks, and rightly waited for a promotion that the simulated operator did not order.

Seeds 8206013530 and 8206006582 showed that a copy kept an old mark of damage when it founded a shard, which is fixed. The following seeds of `eb3f690` are not fixed. Any change reshuffles a seed, so replay them on that commit.
- **8200021024, 8207036907, 8209025419, 8211035641, 8212016401, 8214044205, 8217017827, 8218005543, 8218008147 and 8221032656.** In the two that we traced, three of a shard's four disks were
  harmed while one member could be omitted, so the sound member could not prove that it was current. The simulated operator orders no promotion, so the run does not show that one would recover the group.
- **8205036495.** A site left the group without being held for `group resume`, and the checker found no clean stop or full disk to excuse that. We have not found whether the system or the checker is wrong.

These seeds of `2757b8d` were not fixed at the time either, nor were 8305014470 and 8321020784 of `db2c2bb`, which did not converge.
They have since been traced: see [H11](bugs/H11-two-witnesses-wait.md), [H12](bugs/H12-sound-members-stay-down.md), [T3](bugs/T3-faults-of-the-simulator.md) and [lost sectors](bugs/new-lost-sectors-not-asked-again.md).
- **8411036389.** Two witnesses each have a proposal that only one restarted member denies, so each waits for the other to void its own. The [rule for a standby](two-faults.md#a-standby-witness-and-one-old-disk) causes this.
  The likely cure is to take a proposal for void once a later term has made another.
- **8416001526, with `--scenario bad-files`.** A copy was admitted with a sector marked as lost that another member could read.
- **8412014795.** After rot and lost writes to files, a read failed as lost once the faults had ended.
- **8409028015.** A write got `NoSpace` once the faults had ended.
- **8404020406 and 8415041892.** These look like the wait for a promotion and the site that was not held, above. They were not traced.

An independent reading of the checkers left these gaps open.
- The simulated operator promotes a random site when a shard's one sound member may have been omitted, so the history that the member holds is not always checked.
- Consent to an older image covers the whole group, and not only the copies that the refusal named.
- Any log that allows omission excuses the warning that a copy may lack writes, even where its peers rule that out.
- P5 accepts any crossed configuration without asking whether a whole site could have been kept.

## Excuses that were removed
Each of these could hide lost data, and the first had hidden [L14](bugs/L14-resyncing-copy-promoted.md).

| The checkers used to | Now |
|---|---|
| Judge what a promotion keeps only if the operator promoted | Every preview is held against the disks. An image that is called current may lack only the last 1.5 s, unless the witness's disk was replaced, as the advice says. |
| Throw diverged data away | Saving it takes time. Every sound copy that is left out must save each acknowledged write of its own that the promotion gave up. |
| Let any rot, however long ago, excuse any lost sector | A sector may be lost only if no sound member could read its block at some moment since it was last written. |
| Make every write optional if a harmed disk was promoted | Without the operator's consent, only the writes after the last that a witness had the time to save are. |
| Ignore every request that was open at a promotion | Only one whose gateway had been sent a success of the old timeline since it was issued. |
| Stop checking the count of writes at risk while any disk was harmed | Only while a member's is. |
| Let an isolated site take writes for 1 s | It takes none that is issued once it is alone. |
| Allow 30 s until service returns | A group that needs no promotion serves within 10 s of the last start. |
| Let any damage to the end of a journal go unreported | Only after a loss of power, and for one flipped bit only in the last batch. |

The new faults are in the mixed seeds too, apart from the aftershocks, and each has a scenario of its own.

| Scenario | Faults | What is still excused or avoided |
|---|---|---|
| `stopped-clocks` | A process or a whole site is paused together with its clocks. | A [failed write](bugs/L13-failed-write-lands-late.md) to a contended volume that lands late. `--strict` counts it. |
| `failovers` | Hosts leave writes unanswered, and change the [stamp](bugs/L7-closed-connection.md) for a new connection. | Nothing. |
| `rollbacks` | A node or a survivor goes back by as little as 1 ms, or its last batch rots. A disk is replaced again during its rebuild, or with one from then. A witness's disk is harmed with a node's. A site that is no survivor is lost for good. | Both sites never lose their last second together ([L12](bugs/L12-survivor-loses-newest-writes.md)). A witness and a node are harmed together only where the manager answers, and a survivor then forgets its whole split ([L24](bugs/L24-survivor-and-witness-both-old.md)). |
| `aftershocks` | Once all is well after a storm, eight lasting faults and repairs follow, 10 s apart. | Members that have restarted may wait for a process that could know of later writes (L12 and [S8](bugs/S8-site-returns-while-witness-is-down.md)). |

`--strict` turns off the excuses of the first and the last, which is how their known issues are tested. In every scenario it also counts the [fenced destination of an idle guest](bugs/new-change-of-access-hides-the-writer.md). The simulator's hosts still use no stamps.

An independent review narrowed the excuse of the aftershocks. It had covered a restart while any witness was away, even a standby that was never used, and had lasted after the copy served again.
It now takes a copy that has not served since its restart and, unless that is a survivor, a witness that it had promised. The review also let a survivor wait for a witness that it has met and then lost again.
Which stale copies a witness lists is still guessed from who could reach whom, so that part excuses somewhat more than the known issue.
A second review only read the change. The excuse covers outages only, and the survivor's wider case is a known issue with a test of its own. Restarted members of a mirrored shard
are now also excused if they met their witness and lost it again before they could serve, which the known issues do not spell out.

## Runs after the last fixes
These runs took fresh seeds from all thirteen families in turn, in batches of 400 to 4,000 that began 10,000 apart. They are a tenth of the size of one long run for 0.3, so they would miss most failures that are rarer than 1 in 100,000.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| `38b6adc5` | 9,000,000 | 38,600 | 2 |
| `d84c743c`, with the fix for `NoSpace` and the narrower excuse | 9,100,000 | 78,000 | 1 |
| The same, `aftershocks` alone | 9,500,000 | 3,000 | 3 |
| `7819d7d7` | 9,600,000 | 31,600 | 1 |

None lost a write or read wrong data. The table gives the cause of each failure, and of five from earlier runs, which are the seeds below 9,000,000. Any change reshuffles a seed.

| Seeds | Cause | State |
|---|---|---|
| `stopped-clocks` 1812 and 9020556 | [`NoSpace` rested on an old lease](bugs/new-no-space-on-an-old-lease.md). We traced the first, and the second passes with the same fix. | Fixed |
| `aftershocks` 7100652, 7100996 and 9502537 | [A node dies as a standby takes over](bugs/new-node-dies-as-a-standby-takes-over.md). | Fixed |
| `aftershocks` 9110385, 9501007 and 9501424 | [A restarted site waits for the other site's path to a witness](bugs/new-restarted-site-waits-for-the-others-witness.md). | Fixed |
| `aftershocks` 7101984 and 9000236 | [A restarted survivor needs both witnesses at once](bugs/new-survivor-needs-both-witnesses-at-once.md). | Open, and excused |
| `aftershocks` 400 | Two of four members restart while the witness that they last used is away ([L12](bugs/L12-survivor-loses-newest-writes.md)). | Open, and excused |
| `bad-files` 9610697 | [A volume grows over the lost end of its last block](bugs/new-growth-over-a-lost-block.md). | Open, and not excused |

The two outages that are not excused failed 4 of 6,600 seeds of `aftershocks`. The tests run 200, so about one in nine of the changes that reshuffle those seeds will meet one.

A further 365,000 seeds ran on `0949e7ec`, from 11,000,000 up, in batches of 5,000. They came from `mixed`, `decay`, `bad-files`, `rollbacks`, `stopped-clocks`, `crossed-shards`, `counterexamples` and `witness-storms`. Five failed, and all are open and not excused.

| Seeds | Cause |
|---|---|
| `mixed` 11363829 | [A paused gateway acknowledges a write that a promotion gave up](bugs/new-acknowledged-after-a-promotion.md). |
| `decay` 11194764 | [A joiner lacks a block that can be read again](bugs/new-joiner-lacks-a-recovered-block.md). |
| `crossed-shards` 11121440 and 11124091 | [Diverged data lacks a write](bugs/new-diverged-data-lacks-a-write.md). |
| `bad-files` 11150026 | It looks like [the growth over a lost block](bugs/new-growth-over-a-lost-block.md) again. |

Those five have since been fixed or narrowed. After those fixes, 101,600 seeds of all families ran on `c0a96eb`, from 30,000,000 up, and 27,100 on `be2450e`, from 40,000,000 up. Three failed, all on the first. Two more failed in the tests.

| Seed | Cause | State |
|---|---|---|
| `aftershocks` 30470161 | [A longer log was resynced unsaved](bugs/new-longer-log-resynced-unsaved.md). | Fixed |
| `aftershocks` 30470423 | [The checker judged a promotion that had been overtaken](bugs/new-overtaken-promotion-judged.md). | Fixed |
| `aftershocks` 30330772 | The known wait of [L12](bugs/L12-survivor-loses-newest-writes.md), in a form that the checker [did not recognise](bugs/new-checker-believes-a-replaced-witness.md). | The wait is a known issue |
| `mixed` 2318, on `ae8ce62` | [An open session hid a lost one](bugs/new-open-session-hides-a-lost-one.md). | Fixed |
| `mixed` 6590 | [Neither witness settles a change](bugs/new-neither-witness-settles-a-change.md). | Fixed |

Then 271,000 seeds of all families ran on `6d1d918`, from 60,000,000 and 80,000,000 up, and three failed. Another 81,300 ran on `ea5e13b`, from 83,000,000 up, and one failed. None lost a write or read wrong data.

| Seed | Cause | State |
|---|---|---|
| `crossed-shards` 60490462 | [The simulated operator kept a volume that had been given up](bugs/new-given-up-volume-never-converges.md). | Fixed |
| `mixed` 60565953 | [A late disk was removed too soon](bugs/new-late-disk-hurried-out.md). | Fixed |
| `mixed` 80147021 | [The simulated operator gave up a promotion](bugs/new-simulated-operator-gives-up.md). | Fixed |
| `slowness` 83240174 | [A path that had stalled was not tested](bugs/new-a-stalled-path-is-not-tested.md). | Fixed |

Then 243,000 seeds of all families ran on `721f0590`, from 100,000,000 up, and three failed. None lost a write or read wrong data.

| Seeds | Cause | State |
|---|---|---|
| `mixed` 101206680 and 101203812 | [Failed freezes never backed off](bugs/new-freezes-never-back-off.md). | Fixed |
| `mixed` 100606339 | [The simulator emptied the only copy that could be promoted](bugs/new-simulator-harms-the-last-image.md). | Fixed |

Another 128,500 seeds of all families ran on `f61c6ec`, from 110,000,000 up, and none failed.

Then 408,000 seeds ran on `470afde0`, 81,000 on `992b0d0f`, 135,000 on `579b8878` and 216,000 on `d2a9f872`. Ten failed, and an independent tester's own run found one more. None lost a write or read wrong data.

| Seeds | Cause | State |
|---|---|---|
| `mixed` 121056881 | [A joiner that had given up its seal looked wiped](bugs/new-unsealed-joiner-looks-wiped.md). | Fixed |
| `mixed` 133143569 | [A joiner repeated its failed reads anew](bugs/new-repeats-begin-again.md). | Fixed |
| `slowness` 93000175 | [A copy was admitted on an old report](bugs/new-admitted-on-an-old-report.md). | Fixed |
| `mixed` 120604691 | [The simulated operator kept a recorder off](bugs/new-simulated-operator-withholds-a-recorder.md). | Fixed in the simulator |
| `mixed` 121201583 and 130081844 | The checker [counted an old image](bugs/new-checker-counts-an-old-image.md), and [missed rot in a checkpoint](bugs/new-checker-misses-rot-in-a-checkpoint.md). | Fixed in the simulator |
| `mixed` 132013770 and 132036703, `lost-takeovers` 132026732 | [The checker asked for needless diverged data](bugs/new-checker-wants-needless-diverged-data.md). | Fixed in the simulator |
| `aftershocks` 132106616 | It failed that same check, and passes since that fix. It was not traced. | |
| `stopped-clocks` 132103589 | [The checker blamed a paused node](bugs/new-checker-blames-a-paused-full-node.md). | Fixed in the simulator |

After those fixes, 81,000 seeds of all families ran on `e0ac0d05`, from 135,000,000 up, and none failed.

Fresh random walks of the model of membership found two ways to a wrong answer that no seed had reached: [an old joiner](bugs/new-old-joiner-lets-members-go-on.md), and [an old denial](bugs/new-stale-denial-of-a-joiner.md).

## Tests of real processes that were looser than their promise
| Test | Before | Now |
|---|---|---|
| `overload::` | Every answer had 12 s. | It has the promised 10 s, and 12 s only if a probe saw the machine itself stall meanwhile. The slowest takes 9.15 s, on a very busy machine too. |
| `rolling_restart::` | One handover in four was enough. | Each node must hand over, unless the machine stalled while it stopped. |
| The audit's count of writes at risk | A dead survivor's last 5 s were excused. | They are not, which showed [a bug](bugs/new-last-writes-not-counted.md). |

Three stay as they were. `idle_sockets::` repeats a round in which the idle sockets timed out before the caller came, since such a round shows nothing; a listener that locks callers out passes no round.
A burst of 36 large writes may have errors, since how many fit into 8 s depends on the machine. The audit starts a request's 10 s again when its own gateway has been stopped or paused.
An independent review found the three changes stricter than before. It ran the rolling restart and the four floods ten times each on a busy machine, and none failed.
