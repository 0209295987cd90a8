# W8: Hundreds of nodes on one machine arbitrate with no fault

**Found by.** An independent review of the project's records.

**How it showed.** In the [runs at scale](../../docs/dev/scale.md), 500 nodes had 30 needless arbitrations. With 1,000, copies dropped out 459 times in 10 s, and the groups did not return to sync after a node's loss.

**Cause, as read.** 1,000 loaded nodes would need over 40 cores, and the machine had 32. A node that gets no CPU time for a second is taken for dead.

**Open.** No fix has been tried.

**Test.** None. It takes hundreds of nodes that fill a large machine, so it cannot be staged small. `scripts/bench-thousand` repeats the run.
