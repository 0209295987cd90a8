# A resync that meets rot

**Problem.** A source that read a rotten sector sent it as lost. It also asked the other members for it, and sent it
again once mended, but nothing waited for that. The freeze before a seal ends the view, and the fetch with it. So a
joiner could be admitted without a sector that a member had, and a move could then retire that member.

**How we knew.** By reasoning at first: 20,000 ordinary seeds showed nothing. They flip at most four bits, and their
checker looked only at the end, when reads had mended everything. `twinsite-sim --scenario decay` flips 40 while copies move, and
a new checker compares each joiner with the older members as its store takes the staged layer in. 195 of 6,000 seeds
failed that check before the fix, and none after. In 431 a joiner is still admitted with a sector that it cannot read,
because no member can or because of rot in its own old image, and those resyncs end.

**Options.** Only the last was built.
- *Hold the chunk until the members have answered.* No new state, but chunks go in order, so all wait behind it. And the
  answer is forgotten: writes to the rest of a block that is lost everywhere would raise the question again in every
  freeze, when nobody can be asked.
- *Have the joiner fetch for itself once admitted.* That is too late for a move.
- *Record the sectors sent as lost beside the dirty map* (chosen). The record outlives restarts and goes with a
  handover. The source offers no joiner to the witness while one is in doubt, and each new attempt reads them all again,
  since a new member may have what the old ones lacked. It changed the wire format and the checkpoint's.

**Retiring a copy.** A member that knows of damage of its own, from a comparison or from a fetch that a view's end cut
short, does not agree to a rearrangement until it has asked the others. That knowledge is in memory only. Comparing all
copies before each retirement would find rot that nobody has read yet, at the price of reading every copy for every move.

**A wrong guess.** The first checker looked when the joiner reported the new configuration. The store changes only once
that record is durable, so it saw the old image: it missed most real cases, and blamed 28 sound seeds.

## When the good copy is absent
**Problem.** A lone survivor rots, and passes the loss on to the copies that it rebuilds. A copy that was absent then returns with the good sector,
and keeps it, because its resync copies only what was written. Nothing asked it for the sector. One copy of four held the data until a read or the
scrub came by, which can take two weeks, and draining that node meanwhile lost the sector for good.

**How we knew.** Seed 8416001526 of [a long run](simulator-checks.md#long-runs-for-03) reached this state. `--scenario lost-sectors` stages it,
and 15 of 400 seeds ended with a sector unrepaired. None does now.

**Options.**
- *Mark the sectors dirty for every absent copy.* The returning copy would then be sent them as lost, which destroys the last good ones.
- *Scrub the shard at full speed after each admission, while any sector is lost.* That needs only a flag. But one dead block would have the whole shard read
  after every restart of a node, and the repair would wait for the pass to reach it.
- *Have each copy record what it lacks, and ask again in each view* (chosen). It reuses the source's record and the background repair, which also holds up
  a retirement. One journal record, `LostEverywhere`, now serves the copy and all of its dirty logs. The record is capped at 256 MiB, or 256 fetches a view.

**Still open.** A member that finds a sector unreadable only while it answers another's fetch does not repair it then.
