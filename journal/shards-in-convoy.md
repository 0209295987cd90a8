# A group's shards resync in convoy

**Problem.** [The audit](audit-results.md#findings) saw a busy group of two shards copy thirteen times what was left (A7). A site is admitted
whole, but each shard was copied and paced by itself. The simulator's races (`crates/tools/sim/src/race`) showed two causes:

1. **One shard was queued** behind another group. Its sibling got to the end, and then copied every live write for as long as that
   lasted, with its hosts slowed, and with a share of the link that the other group needed.
2. **One shard was starved.** A shard that is outrun presses for the link, and one that is not makes way. The second then never finishes a pass,
   and if all of it is dirty it cannot grow either, so it is never found to be outrun. Its sibling goes on pressing until it does.

## Options
Sources report a rough backlog, and the witness sums them up in its ruling, since shards have no connection to one another. Without a
witness each shard goes by itself, as before. Nothing is admitted then anyway.

- **No shard begins until all have their turn** (only reasoned about). Nodes would stand idle with a first pass still to make.
- **A shard at the end stops until the others are there too** (only reasoned about). It is then far from the end again, and they wait for it.
- **Its sibling jumps the queue** (only reasoned about). An idle shard is at the end at once, so nearly every large group would go first.
- **Rest only while a sibling is waiting.** Beside a shard of 16 MiB, one of 2 MiB still copied 59 to 113 MiB, in four seeds.
- **Also rest while a sibling has more than twice as much left (chosen).** That shard copied 11 to 39 MiB. It rests so only once: when
  it could do so again and again, one seed of four copied 13 times its size in the audit's case.

With rests alone the second cause remained: the last group of a ring copied 18 and 20 times its size in two seeds of three. So when one shard presses, all do.

Rests could make two groups take turns at blocking each other, if each were first on one node. So all of a group's shards
take the rank of the whole group, and every node has the same order. `node/resync/place.rs` has the argument.

## Figures
Eight seeds each, on a link of 16 MiB/s, with hosts that keep nearly all of each shard dirty. "Before" is with the nodes ignoring the convoy.
The first figure is what the worst group copied over its size, and the second is when the last was in sync. A group of one shard copies 3 to 3.5 times.

| Shards, in MiB | Before | Now |
|---|---|---|
| 8 + 8, with a group of 16 on one of the nodes: the audit's case | 6.2 to 14.2; 12 to 23 s | 4.1 to 6.8; 12 to 15 s |
| 8 + 8 | 3.5 to 7.9; 4 to 9 s | 4.1 to 6.9; 5 to 8 s |
| 16 + 2 | 4.9 to 11.6; 6 to 15 s | 3.6 to 5.3; 5 to 8 s |
| 4 + 32 and 32 + 4, on the same two nodes | 4.8 to 9.0; 24 to 40 s | 4.8 to 5.8; 29 to 38 s |
| Three of 4 + 16, in a ring of three nodes | 4.6 to 30; 18 to 86 s | 5.2 to 7.6; 26 to 43 s |

The ring is worse than before in five seeds of eight. Its groups used to end together, and now end one after another: the first after 6 to 12 s
instead of 15 to 18, and the last through a link that the others' hosts have filled.

The audit's load was also run in a lab at 200 Mb/s, with 128 MiB in each group. Before, in one run, the two shards had copied 1,038 MiB after 85 s, and one of
them had got nowhere. Now, in two runs, they were in sync after about 15 s, when they went first, and after 46 s and 616 MiB, when they went second.

## What is left, and a wrong guess
Four times does not hold for a whole group. Two equal shards seemed to have got worse, and the guess was that rests did it. But they
do the same with no convoy: the throttles share the link unequally, by up to two to one, and the faster shard keeps up with its hosts until the slower
is done. Stopping that would mean slowing those hosts further.

That was done later, when a few more bytes in each chunk's records tipped a test over its limit (222 MiB for 36, where 216 is allowed).
In a convoy an outrun shard now lowers its ceiling by a third of what it copies, not a quarter. Its hosts get two thirds of that rate
instead of three quarters. What the worst group copied over its size, in four seeds:

| | A quarter | A third |
|---|---|---|
| The audit's case | 6.5 to 6.8 | 4.3 to 5.5 |
| 16 + 2 | 3.7 to 5.4 | 3.1 to 4.7 |
| 4 + 32 and 32 + 4 | 5.2 to 6.3 | 4.0 to 5.1 |
| The ring | 5.2 to 7.7 | 4.2 to 5.1 |


A shard that has rested needs room at the joiner for all that it has gathered, as one that was queued does.
