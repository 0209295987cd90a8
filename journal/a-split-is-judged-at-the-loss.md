# A split is judged when the site is lost

## The problem
A shared volume's member must stay out if it was cut off while another went on. It must go on if only its site's node failed. Version 20 decided that at the member's next write, from its gateway's count of lapses, and [one repair](a-lapse-is-a-fact.md) of that count was not enough.
Independent tests let a loser write in five ways ([R105](bugs/R105-loser-writes-on.md), [R106](bugs/R106-loser-escapes-its-verdict.md), [R107](bugs/R107-writer-without-a-seat.md)), and fenced a sound member in two.

## The rule
The entry that records a site's loss makes that site's members absent, and the nodes call them. Only an answer that names the entry clears one. Writes wait meanwhile, and after 1.5 s the sequencer ends the **muster**. A silent member is out as soon as it has company.

## Options
| Question | Option | Verdict |
|---|---|---|
| What is proof? | No lapse has been counted. | Every repair found another way to miss one. |
| | Any answer within the wait, with calls repeated. | Rejected by reading. It forgives a cut of up to 2.5 s, and shards could differ about one of that length. |
| | **An answer to one call, over the connections of that moment.** | Chosen. A gateway that has a cut to report declines the call. |
| Who is called? | Each seat. | A process that has only read, or names no seat, is in none. A seat for each would count against the 128 of a volume. |
| | **Each gateway through which a grant has opened the volume, and each registered host.** | Chosen. A gateway's path is that of all its clients. A grant that no seat lists is judged by its age, so it needs no record. |
| When is a silent member out? | At once. | It would fence the only guest of a volume, and volumes from 0.3 are all shared. |
| | At another's write to that volume. | That leaves a loser its cluster's other volumes. |
| | **Once another has the volume open with a grant, claims it or writes it.** | Chosen. It needs no word between shards. |
| What about an idle NVMe host? | It must be heard within the wait. | A host without frequent keep-alives would be fenced although it kept its path. |
| | **Its gateway names its open paths, and it may be heard on one of those later.** | Chosen. With the printed timeout of 2 s a cut path has closed before the wait ends. For longer timeouts the wait is 3 s. |

One guess was wrong. At first only new writes waited. The simulator then let an NVMe host write after the winner in 15 of 153 runs, all with cuts of 1 to 1.85 s. The winner's write had been in the log's tail, and was acknowledged as a repeat during the muster, while the host's connection outlasted the cut. Repeats now wait too.

## Numbers
The simulator's `members` runs six kinds of member through four faults, at every length from 0.5 to 3 s in steps of 50 ms. None of the 1,224 runs lets a loser write after the winner, or refuses a member that kept its path. With the planted bug `IgnoreSplit`, every kind of loser does.

## Costs
- A split stalls a shared volume for 1.5 s longer if the losing site has a member. If only a node is lost, the wait is one round trip, or an idle NVMe host's next keep-alive.
- A loser needs a restart or `volume resume` even if the winner has written nothing.
- Each write to a shared volume looks its gateway up in a short list.

## The simulator checks less than before
An independent review read the change, and found these checks looser. They have not been tightened again.
- P10's checker used to accept `CutOff` only for a seat, after a rival's write. It now accepts it for any grant with company, and also for a split of the other site if the grant may inherit a seat. The new rule needs most of that. But any loss of the site at any time excuses the refusal, with no test of the path. So the checker misses a member that is fenced although it kept its path, now also if it has a plain name.
- Ordinary clients are always anonymous in clean, benign and demanding scripted weather, where half had grants. Those runs no longer check the stalls and errors of such grants.
- `close_outdated` closes every ordinary process whose site was ever lost, even one that kept its path.
- The histories in `brief_splits.rs` run only at version 20. `members` takes their place at 21, but with one fault in a fresh deployment.

## What remains
- A node's death can [fence a member whose gateway is off the roll](bugs/R107-writer-without-a-seat.md). A loser [can still escape](bugs/R106-loser-escapes-its-verdict.md) in two ways, and a winner [can be fenced](bugs/G105-winner-fenced-by-its-migration.md) by a migration without the hook.
- Each shard has its own muster. A cut that ends within the moment between two shards' calls, about 1 s after it began, can leave a member in at one and out at the other. No cluster takes a member for dead so soon.
- An NVMe host whose keep-alive timeout is longer than the cut, where that is longer than about 4 s, keeps its path as far as any gateway can tell.
- The counts of lapses stay for as long as a build runs at version 20, whose logs need them.
