# Snapshots rest on stored facts

## The problem
Independent trials of 0.4.1 had another program fill one node's disk. All six snapshots of a group were erased at both sites in 6 s, with no host writing.
The manager had estimated what each deletion would free, a node had sampled its index to check that, and a trial had checked the sample. All three were right, and the other program took the space.
Five smaller faults had the same cause: the manager guessed something that a log could have told it.

## What gives way
| Option | Outcome |
|---|---|
| Also estimate whether the space stays free | It still costs a round of snapshots each time, and a slow filler takes them all. |
| Nothing ever gives way | It is the simplest. But some operators would rather lose old hourly snapshots than get `ENOSPC`. |
| **Only where a schedule says so, the oldest first** | Chosen. The sampler, the trials and four of a node's seven figures went. The trial's script now leaves 6 of 6 after 75 s. |

A round takes about a checkpoint and a report, and writes wait for 7 s. One snapshot a round could be too slow where each holds little, and choosing by the listed sizes would be an estimate again.
So each round that leaves nothing free is followed by one of twice the size. That deletes at most about twice as many as were needed.

Deleted volumes still go early for their space, since the manual promises that to whoever deletes a volume to make room. Their three figures stay, because they only keep a volume from being purged in vain.

## What a snapshot holds
Its entry names its shards. Listing its volumes in every report would take 2 MB for 1,000 volumes in 256 snapshots. But a volume is in every snapshot from its first on, so a copy reports only the newest snapshot that lacks each volume.
The log has always had that, so it also holds for older snapshots. The manager reads it from the reports, and keeps no copy that could go back.

The layout names the group's schedules, and nodes report those back. A first design also compared each rule, so that an unchanged schedule could go on pruning after a restore. That would have ended a promise of the manual, and was dropped.

## Locks and clocks
A lock's length was measured from the median of three clocks, so two that were ahead shortened it. The earliest of the three would let one clock that is behind lengthen a lock, which nobody can take back.
The caller's clock settles it, in HTTP's own `Date` header, which a manager of 0.4.1 ignores. A field of the body would have got 400 there.

## Places
256 places, with twice what the schedules keep set aside, let a restored schedule go on although it deletes none of its earlier snapshots.
A shard's list of snapshots crosses the link in one message, so a shard of very many volumes gets fewer. The cost of a read behind 256 snapshots has not been measured.

## `group verify` and the maps
The maps change with every checkpoint, so their times cannot show an overwrite as those of the checkpoint's own files do. Each member now reads them once for each request.
A member could miss the request if it took it from its layout, so the sequencer logs it before the first step.

## A purge and the journal
| Option | Outcome |
|---|---|
| Punch a hole in the ring | Later batches would need new space, and their syncs would change metadata. |
| Write zeros between batches | A write would wait for a step now and then. An idle-only variant never ends under a light, steady load. |
| **Write zeros from the checkpoint's thread, backwards from the tail** | Chosen. A batch can meet only a pass's last step. Its cost to writes has not been measured. |
