# The scrub waits for its repairs, and checks them

## The problem
`group verify` counted a block as mended when it found it damaged. The repair went into a queue of 1,024 jobs, 256 MiB in all, which
dropped whatever did not fit. One flipped bit in the index of a thin volume loses 1 GiB, so the command passed with most of the damage left, and
losing the other site then lost data. Reading the code showed a second silent drop: a write to any sector of a job of 256 KiB cancelled the whole job.

The scrub took one step of 1 MiB every 250 ms on each node, which is 46 days for 16 TB, and began again after every restart.

## Repairs
- **A longer or a durable queue.** Any bound can be exceeded, since finding damage is faster than fetching it.
- **Members report what they repaired.** That takes a member's word for it, and a write that was dropped as a repeat would count as a repair.
- **Members answer a step after its repairs, and the damaged blocks are compared again (chosen).** A step makes at most four jobs, so nothing needs to
  be dropped. The count comes from a second read. A damaged range is read twice, and a clean one once as before.

A write now takes only its own sectors out of a job.

## The scrub's place
- **In the sequencer's ledger.** It would be lost with a failover or a move, and a returning sequencer would go back to an old place.
- **In the shard's log (chosen).** Each step adds one small entry. The findings and `group verify` use the same state, which replaced two sweeps
  and a record of their own. Logging the start of a step in the entry that exists would have saved the second entry, but a shard that restarted
  between every two steps would then repeat one step for ever.

## Its pace
The protocol knows the volumes' sizes but not how much data they hold, so a step is followed by the share of the period that it covered, holes
included. No time is saved on disk. A new view waits a random part of one step's pause, which gives the right rate on average however often views end.

## A pass after damage
A review deleted a node's data file. Recovery reported it, the node's log was found complete, and the group was shown as in sync with every block of that
copy lost. The scrub would have taken two weeks to repair them, and the loss of the other node then made them unreadable. The old scrub had a fixed
pace, and so repaired a small volume within seconds.

We could have refused such a copy until a resync by comparison. But a copy may have kept nearly everything, and it is worth more as a member than outside
for the hours that a comparison can take. So the copy has an entry logged that restarts the pass at full speed. It remembers in its ledger that it is owed a
pass until it has seen one end, and asks again if it was out for a part of it. `status` does not yet show that such a pass is running.

In the simulator, every storm with bad files ends with one node losing its data file. Nothing reads that copy or asks for a comparison, and its store must be
readable again within 30 s. That catches the planted bug `SkipRescrub`.
