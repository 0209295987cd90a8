# A move can be taken back

**Problem.** A move gives a seat to a new node, and the old node is *vacating* until the new one is admitted. Placement treated every
holder of a group as taken, vacating ones included. Two labs with two nodes a site showed what follows. In one, the new node died and the
old one returned. In the other, a drain chose a node with no room, the drain was undone, and the link was then cut for 3 s. In both the
group stayed on one site beside a healthy copy, and only a third node or more space ended that.

**Options.**
- *Resync vacating copies too.* The site would return whatever became of the move. But every repair would cross the link twice if the
  old node came back, and the move would stay stuck.
- *Take the seat back whenever the old node is healthy.* This needs no reason to be recorded, but it cancels every rebalancing move, and it
  throws away a rebuild that is nearly done.
- *Take the seat back when the move cannot finish, or when the operator says so* (chosen). The protocol needed no change: the simulator's
  manager has always given seats back.

**The rule.** When a seat that has not been admitted must move, the node that it was to replace is the first choice, if it reports and its
disk answers. A seat must move when its node is lost or drained, and now also when it has no room while its site is out. A draining node takes
a seat back only while its site is out, and the drain starts again once the site is in. `node undrain` cancels the node's unfinished moves in
the same edit that ends the drain.

**What is left alone.** A move to a full node waits while both sites are in sync, and `status` shows it. Taking it back there would not help,
because the drain or the rebalancing would choose the same node again twice a second. A new node that is merely restarting keeps its seat
until it counts as lost.
