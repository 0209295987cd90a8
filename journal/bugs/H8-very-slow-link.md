# H8: A very slow link failed most writes, and a resync over it failed the survivor's

**How it showed.** Under 4 MB/s of writes the link fell to 1 Mb/s, and more than half of them failed while the group stayed in sync. When the link came back at that speed after a cut, the survivor's writes failed too.

**Cause.** Any trickle of messages counted as a working member, and auto-converge slowed hosts to whatever rate the resync had.

**Fix.** A path that has a queue must carry 256 KiB/s, by the rule of [H1](H1-link-passes-only-heartbeats.md). No write waits for the resync of a copy whose path or disk has failed.
A message was at first overdue only after a second. That missed this case, because the gateway shrinks its window until the queue is a quarter of a second long, and its hosts wait in the gateway instead.

**Test.** `link_trickles` and `link_is_overloaded`, which must remove nobody, in the simulator's family `slowness`, and `only_the_rate_decides_however_long_the_queue_is`.

**Cost.** A pair of nodes that has a queue and gets less than 2 Mb/s of the link for several seconds now splits its groups.

**What remains.** A link above that rate which cannot carry the load is an overload, and requests that wait too long fail.

**Review.** An independent review tried to have a sound copy removed on labs of a busy machine: by deep queues of large writes with a small journal, by random writes, by a saturated link of 20 Mb/s with one and
two copies a site, and by large trims and short pauses with 12,000 groups and a distant witness. None was removed, and after cuts and a restart none was kept out.
