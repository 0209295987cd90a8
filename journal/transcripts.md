# Transcripts of the protocol

**The problem.** A newcomer had no way to watch the protocol work. The simulator's `--trace` prints every heartbeat and every field of a random history,
and ARCHITECTURE.md describes the steps in prose that nothing checks. etcd's raft library solves this with scripts whose recorded output is part of the tests.

**Where they run.**

| Option | For | Against |
|---|---|---|
| In the simulator | It has the real storage engine. | Its delays are random, so any change of behaviour would reorder every transcript. |
| On the cluster of the omission tests | It has no randomness, and each message takes one step. | It had no gateway and no store. |
| On a new harness | Nothing else would change. | It would be a third copy of the loop that drives the machines. |

We chose the second, and gave that cluster gateways and a store in memory. The [six transcripts](../crates/protocol/tests/transcripts/README.md) run in a quarter of a second.

**Keeping them short.** Most messages carry their sender's whole state, so a transcript prints only the facts that are new since the last such message.
Even so, the first recording had about a hundred lines in a row for the return of an old disk, with no place for a comment. The commands `until` and `continue` now cut the output of one
command into parts. An `until` whose text no longer appears fails the test even while it is recording, because the comment beside it is then probably untrue.

**What they showed.** A write that is under way when the link is cut is committed by the survivor alone, but was not counted as at risk, because it was numbered in the
earlier view and may have reached the other site. We first let that pass, since the count is a lower bound. But if the host wrote nothing more, `status` showed nothing at risk for as long as the split lasted.

Such a write now counts when its gateway sends it again, which is how the survivor comes to acknowledge it. The other site may happen to have it too, but the survivor cannot know that. Counting the whole
uncommitted tail would be simpler, but would include writes that the other site had acknowledged before the split. Showing every split with a count of 0 would raise an alarm for every idle group.
