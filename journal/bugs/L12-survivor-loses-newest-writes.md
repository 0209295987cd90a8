# L12: A survivor lost its newest writes in silence, by a short rollback or one flipped bit

**How it showed.** A survivor acknowledged writes for 40 ms, crashed, and restarted on a disk without them. All 318 read back stale, and the group returned to `in-sync`. Rot in the journal's last batch did the same.

**Cause.** The witness was told the survivor's position every 0.1 s, and nothing waited for that. "Acknowledged up to n, intact" and "acknowledged up to n + k, back at n" look the same to every process that has not heard of n + k.

**Fix.** While a shard's members lie in one site, an entry commits only once another process, a **recorder**, has durably saved its position. We hold the commit and not just the acknowledgement, so that reads and resyncs cannot
pass on an entry that a rollback may take back. A log that is short of a recorder's position waits for a promotion. The code is in `node/replica/watermark.rs`.

Any one recorder is enough for a commit, so a survivor that has restarted must hear them all. Every listed witness is one. So is the stale copy at the other site, or the loss of the witness would stop a group for the whole of its resync.
But these two histories look the same to a restarted survivor and to the witness:

1. The other site has been away since the split, and the survivor restarts on its own disk. It must serve.
2. The survivor loses the witness, and the other site returns. The survivor commits with the stale copy, and restarts on an old disk while that site is away again. It must not serve.

So the witness must know beforehand. A survivor uses a stale copy only once a witness has saved that it may, and takes that back when it loses the copy. After a restart it waits for the copies that a witness lists.

**Test.** `tests/histories/survivor.rs` in the protocol crate. The simulator's script `survivor_is_rolled_back` takes a survivor back by anything from 1 ms, and catches the planted bugs `CommitUnrecorded`, `UseUnlistedRecorder` and `HearOneWitness`.
Its scenario `rollbacks` does the same among random faults, and also rots a survivor's last batch.

**Cost.** While a group is on one site, each batch of writes waits for a round trip to the nearest recorder and a sync there. [Measured](../performance-results.md#what-the-fixes-of-03-cost) with the lab's witness 10 ms away, a lone write went from 0.3 to 11.7 ms. The protocol has two new messages, and the records of nodes and witnesses have new fields. Three cases now wait:

| Faults | Until |
|---|---|
| A survivor loses every witness, and only then does the other site return | A witness is back, even on an empty folder. |
| A survivor restarts while a listed witness is away | That witness is back or is no longer listed, or `group promote`. |
| A survivor restarts just as it loses the copy that it was resyncing | That copy is back, or `group promote`. |

**What remains.** The recorder's disk may be lost or rolled back too. That is L24.

A group that is in sync has no recorder, because each site checks the other. If both disks go back together, these two histories look the same to both nodes and to the witness:

1. The witness saves position n. Both sites then lose power, and return intact. They must serve.
2. The witness saves n, and the sites acknowledge more. Both then lose power, and return on disks that end at n.

Only a third process that has saved each position before its write is acknowledged could tell. That would put a round trip to the witness into every write, and stop a healthy pair whenever the witness is away.
The gateway [notices](L24-survivor-and-witness-both-old.md), even after a crash, since it [syncs its point before each acknowledgement](L12-gateway-forgets-its-last-second.md).
That does not help while it is not heard, if its disk has gone back too, or if its disk was slow or failing.

**Review.** An independent review restarted the stale copy while the witness was down, promoted a survivor out of its waits for a witness and for a copy, and ran 12,000 groups on one survivor through a cut, restarts and a resync. No request failed there, and the longest stall was 1.7 s, against 1.3 s before, in one run each on a busy machine.
It found that [writes piled up](new-writes-pile-up-behind-a-recorder.md) behind a witness with a hung disk.

**The races.** The wait for a recorder cut the writes of the simulator's races to a twelfth, since each host there had one write open. They no longer kept their volumes dirty, and one test failed for never reaching the state that it checks.
Each host now has sixteen writes open until its group is in sync, which restores the rate.
