# The peak of 0.5 on separate machines

## The question
One machine of 32 cores carries 274,000 writes a second of `peak`, and 29 of its cores are then busy, because it also holds the load and the link. [It can get little nearer](where-the-time-goes.md) to the target.
**Do separate machines carry 400,000 writes a second on 12,000 volumes with no error? And how does the p99 compare with the floor's, at the highest rate that the floor holds there?**

[The last attempt](lanes-on-separate-machines.md) could not tell, because on 24 machines the floor itself fell behind at 400,000. So the plan is to measure what the floor carries on two machines a site, and then to add only as many as it needs for 400,000.
The same machines then go through a cut and a node's loss of power under load, with every answer verified.

## The answer
**No. Forty machines carried 319,000 to 369,000, with errors.** The floor carried all 400,000 there, so this time the miss is the mirror's. But the network stalled for seconds at every rate, for the floor too, so **the p99 cannot be judged on these machines.**
No answer was wrong in any run.

## The machines
Each was virtual, with 8 cores of an AMD EPYC, and ran a node, a gateway, a floor server and its part of the load. Disks were in memory. One more machine had the witness and the manager, 10 ms away.
The build was `cargo build --release` of `5b9d10c8`, with default settings. Every group was attached to every gateway, and no gateway was trusted with more.

The network ran through a tunnel in user space, with one thread a machine. A round trip took 1 to 2 ms, within a site as between them, so a write had two where the floor had one.
The hosts withheld 25 to 65 of the 320 cores, and up to five of one machine's eight. The machines may differ in speed by a factor of two.

On two machines a site, the floor carried 130,000 writes a second with its tunnels 80 to 90% busy. The mirror carried 50,000 and not 80,000. So 400,000 needed 32 machines even with a level load, and we took 40, which is the number of Halden's gateways.

## The runs
Times are p50/p99 in ms. A mirror's run directly followed the floor's with the same seed. The floor ran for 10 to 15 s, and the mirror for 60 s at 400,000, 30 s at 200,000 and 15 s at 100,000.

| Offered | The floor | The mirror carried | Its writes | All but its busiest 1% of groups | Errors | Not sent within 10 s |
|---|---|---|---|---|---|---|
| 400,000 | 3.4/6,581 | 369,000 | 31/10,544 | 23/6,128 | 98,981 | 2,123,000 |
| | 3.7/35 | 358,000 | 34/10,536 | 23/4,039 | 17,236 | 2,598,000 |
| | 3.4/836 | 319,000 | 40/11,727 | 24/9,102 | 33,035 | 5,281,000 |
| 200,000 | 4.9/2,462, and it started late | 198,000 | 13/1,880 | 11/136 | None | None |
| | 2.7/36 | All | 17/8,334 | 15/1,289 | 4,578 | 8,228 |
| | 2.3/70 | 181,000, and half its parts started 5 s late | 24/10,746 | 17/561 | 433 | 400,000 |
| 100,000 | 2.9/28 | All | 11/525 | 12/987 | 435 | None |
| | 2.1/46 | All | 12/2,131 | 9.5/3,666 | 2,511 | None |
| | 1.9/24 | 98,000 | 8.5/8,640 | 6.6/184 | None | 709 |

A first survey of 8 s for each rate had the floor at 1.6/23, 2.4/50 and 4.3/5,549, and the mirror at 6.7/102, 11/2,514 and 31/10,167. It carried 335,000 of 400,000, with 278 errors.
At 300,000 the floor's p99 was 245, 1,383 and 37 ms. So 100,000 is the highest rate that the floor held in every run, and the mirror's p99 there was 4 to 360 times the floor's.

**A floor with the mirror's two hops is no steadier than the mirror.** Through a relay at its own site, it had 9.7/717, 12/815 and 7.2/9,068 at 200,000.

## What limits it
- **One volume's writes pass through one machine.** At 400,000 the busiest load machines sent over 20,000 writes a second, where the median one sent 9,000. In the survey, the same two machines were seconds behind for the floor and for the mirror. More machines would not divide that.
- **A node's groups share their other node.** Placement paired the nodes, so a starved machine slowed about 30 groups at both sites. The manager logged 20 events of placement in the runs at 400,000, and its moves did not clear the busiest groups' backlog within a minute.
- **Pairs of nodes lost each other about twice a minute,** and their groups then went on at one site until they had resynced. That also happened four times while only the floor was loaded, so the mirror's own load is not needed for it. A process that slept in a loop on every machine saw no pause over 0.3 s, which leaves the tunnels. We believe that the errors are those of hosts on the machines that were cut off, but did not show it.

The nodes' disks and queues were not the limit. At 400,000 the median write spent 10 ms in `network`, 14 to 16 in `peer`, and under 0.1 in the node's queue and journal.

## Faults
The nodes then kept their data on disks, where a loss of power drops what was not synced. Four machines a site had only a node. `peak` ran at 60,000 on 12,000 volumes, and `twinsite-audit record` on twelve more groups. Each row is one run.
A probe between all pairs of machines saw no silence over 0.7 s but the cut, and no copy dropped out unprovoked.

| Fault | The longest write | Errors | Reads checked | Wrong |
|---|---|---|---|---|
| A node of site a loses power for 8 s, and then one of site b for 6 s | 1.7 and 1.6 s | None | 1,170,000 | None |
| The link is cut for 15 s | 1.2 s | 175,914, while the cut lasted. A quarter of the profile's groups prefer the site that their hosts are not at. | 1,210,000 | None |

All 614 groups were in sync 5 s after the heal, and `group verify` found all copies alike. The audit's record of 468,720 requests broke no promise. It had no error before the cut, one winner in it, and no stall over 1.56 s where service was owed.
A first attempt ran the same faults with only the audit's load, because we gave the benchmark a flag twice. That record broke no promise either.

## Wrong guesses
- We expected that spreading hot groups would cure what the last attempt had seen. The heat moves every minute, and a move waits for 10 s of heat first.
- We took the floor's rate to decide the number of machines. The mirror sends each byte twice and its reads too, so it needs 2.5 times as many.
