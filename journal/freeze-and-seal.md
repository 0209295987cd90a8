# Ending a resync: freeze and seal

## The problem
A joiner has to end up with every acknowledged write while writes go on. The first design mirrors live writes
to it for the last stretch: every member durably records the joiner, commits wait for it, and chunks carry log
positions so as not to overwrite newer sectors.

## Options (the first only reasoned about)
- **Commits wait for the joiner.** A second kind of member in the ordering protocol, a durable record at every
  member, a change of configuration just to drop a joiner that died, and a race between chunks and live writes.
- **Freeze and seal (chosen).** The joiner only ever receives chunks. When little remains the shard stands still,
  the rest is sent with a copy of the log, and the witness admits the joiner.

An admission ends the view in either case, and waits for a round trip to the witness and a sync at every member.
Freezing adds one more round trip to the witness and two across the link. In the simulator, with its 10 ms
witness, a small group's whole resync, admission included, took 54 to 72 ms in three traces.

The freeze is not durable. A source adopts an admission only if it has stood still since the seal, so after a
restart or a timeout it simply refuses, and the witness drops the grant.

## What fell out
- The joiner adds nothing of its own to the dirty map. Its store only ever holds committed writes, so its
  uncommitted tail is dropped with the old image.
- A sealed layer joins the image only when a configuration *in force* names its seal. That is a two-phase commit
  with the witness as coordinator, so all of a site's shards switch or none does.

## What it costs
Without live mirroring, a resync that live writes outrun would never end. So once a pass fails to halve what
remains, live writes to that shard wait whenever more than a falling ceiling remains (`node/resync/pace.rs`).

That was not enough. A pass takes in whatever is dirtied ahead of it, so with live writes at 125% of the link the
benchmark's `outrun` had not ended after 160 s. Three more things were needed:
- Writes also wait once the remainder has grown by a quarter during steady copying. It then ended in 47 s, but 1,965 writes
  timed out: the groups already mirrored had overloaded the link, and the last one's resync was starved.
- So a resync that writes wait for keeps 8 MB/s however long the queue. Five runs of six ended, with no failed write. One had not
  after 160 s, and why was not established.
- Writers run free while a resync stands still, and afterwards had to wait until all of that was copied. Now the ceiling is raised
  to meet them. Six runs of six then ended, in 44 to 85 s, with no failed write.
