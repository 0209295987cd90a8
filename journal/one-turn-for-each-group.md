# One turn for each group

**Problem.** After a cut of 120 s on a link that writes fill to 82%, the resync took about 700 s, where the link allows 280, and the busiest groups were protected last.
Nobody saw the whole: lanes bid for their node, each joiner granted its own room, and each lane set back the groups that outran the cap. Two known issues came from that.
Two tight nodes could each choose another group, and two groups that each wrote over half the cap kept half each for ever.

## The order
An admitted group's writes all cross the link. Those of a group that waits only dirty blocks, which was 86% as much. So with no group admitted 6.5 of the link's 25 MB/s go to the backlog, and with all admitted 3.
The orders were first compared in a fluid model of that lab: 61 groups, of which the busiest makes 40% of the writes, over four seeds. It gives 2.2 for the old order, where the lab gave 2.5.
Each cell has the time until all are in sync, over the least that the link allows, and the data at risk summed over that time, in GB-seconds.

| Order | Busy groups change each minute | The same, each of three nodes by itself | Busy groups stay |
|---|---|---|---|
| Least left first, as it was | 2.20; 888 | 2.13; 1,048 | 1.64; 1,512 |
| Busiest now first, for what it has left | 2.25; 990 | 2.04; 857 | 2.05; 823 |
| Most at risk first | 1.77; 576 | 1.74; 643 | 1.96; 690 |
| Quietest now first, for what it has left | 1.68; 586 | 1.80; 712 | 1.70; 845 |
| **Most missed first, for its writes and three times the mean (chosen)** | 1.53; 517 | | 1.96; 691 |
| The same with once the mean | 1.59; 548 | 1.75; 666 | 1.94; 691 |
| That for the first two fifths of the groups, and then level | 1.40; 1,048 | | 1.92; 774 |
| Level: always the one with the most left, so that all end together | 1.22; 1,880 | 1.44; 1,623 | 1.27; 1,899 |

Levelling is soonest, and leaves over three times as much at risk, because it protects nothing until the end. If the survivor dies halfway, every group loses its writes.
**A wrong guess** was that the two aims are opposed. They are only while the same groups stay busy. Otherwise a large backlog is of a group that *was* busy, and it is the best for both to go first.
With little load the order hardly changes either figure. The old one then stays, since it protects more groups sooner.

**The lab did not bear the model out.** These are single runs of a debug build on a busy machine: a cut of 120 s, 40 Mb/s filled to 82%, 31 groups, three nodes a site. The link allows about 305 s.

| | In sync after | At risk, in GB-seconds |
|---|---|---|
| The old order | 693 s | 230 |
| The new order | 696 s | 231 |
| The new order with [a share](a-share-for-resync.md) of 50% | 186 s, where 172 are allowed | 54 |

The load stopped after 680 s, which is what ended the first two. So the target of 1.5 times is missed, at 2.3 or more. In runs with a cut of 20 s the new order was behind, with twice the backlog after 105 s.
A guess is that the old one more often sets off auto-converge, which slows hosts and presses on the link. Levelling was only modelled.
[Later](the-long-cut.md) the cause turned out to be the part of a slow link that the throttle left unused.

## Who gives the turns
| Option | Why not |
|---|---|
| Each node orders its own groups | The second column. With few groups on a node it is no order at all. |
| The manager | It sees everything already, but resync must go on without it, so all the old rules would stay as a fallback. |
| **The witness's first lane (chosen)** | Nothing is admitted without a witness anyway. |

Needs and turns are messages of their own, and no part of a report. So the rules of membership and their model are untouched, and a stampede of groups that have missed little sends none.

**How many at once** is the hard part, because nobody knows what the link carries. Only reasoned about:
- A fixed number leaves a fast link unused, or does not order a small fleet.
- The throttles' delay says "full" when a path's own threads are busy, on a link that has room.

So the width is found by trial, from the rate, and a failed trial errs towards more groups. That is done only under a cap. It was tried without one, and removed: on a noisy full link a lone throttle fell to 103 KiB/s.

**The cap** is still divided by the manager, among the nodes that copy. When only one does, it gets all of it.

**Room** needed a grace of 2 s, because a group seemed not to fit while its need was older than the free space. Now such a group is told to stop, and keeps its room until it says that it has. It is judged by what it then says.
A group whose need is unknown, because a shard is missing or it is being compared, begins only if that cannot matter.

## What went, and what did not
The lanes' bids, the joiner's reservations and the lanes' setbacks are deleted. Without tests, that took out 640 lines and added 970, so there is more code than before, in one place.
A trial of 5 s still finds a group that outruns the cap. Lockstep stays, since a shard may have its turn while its sibling's node is busy.
At version 19 every source goes ahead if its own lane fits, and a joiner grants whatever an old source asks.

## An impasse
Hosts can make two groups that have begun outgrow the room together, however carefully it was promised. The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Promise room for all that hosts could write | That is the volumes' size, which a thin node seldom has. |
| Let only one group at a time begin on a disk | One that cannot end then holds its part for ever, and a node's disk is used by one source. |
| Set the layer aside, as a restart does | That keeps each block until it has been staged again, so it frees nothing. |
| **After 20 s, the groups with the least at stake free their layers (chosen)** | They begin again by a comparison. It happens only if the witness reckons that another group then fits, so it cannot go round. |

The source needs no new state, since a joiner without its layer already leads to a comparison. A source that knows of lost sectors gives nothing back, because the layer may have their last copy.
