# W7: A cut between one pair of nodes keeps a whole site out

**Found by.** An independent review of the project's records.

**How it showed.** A group had two shards, and the link healed but for the nodes of one. The other shard's copy stayed out too. With one shard and two copies a site, the copy that reached everybody did return.

**Cause, as read.** A copy is admitted only once it reaches every member, and a site returns only with a copy of every shard.

**Fixed where the serving site has a spare node.** The manager moves the *current* copy within its own site, which was overlooked below. That takes nothing of the link, and the copy that is out keeps its image.

**Open without one.** The site cannot be admitted as it is placed. A write commits only when every member has it, so the copy whose path is cut cannot be a member. Three ways round that were weighed.

- *Admit the other shards alone.* The site would then hold new writes of one shard beside the old image of another. If the survivor were lost, a promotion would give write B without the earlier write A, which P4 forbids.
  It would also destroy the site's only ordered image. A site that has no such image to protect is already admitted shard by shard.
- *Relay through a third node.* Leases, heartbeats and the judging of paths all rest on direct connections, and a peer's identity on its certificate. That is a new protocol.
- *Rebuild the copy on another node.* That is safe, but it needs a spare node that reaches the source, and copies the whole shard across the link for what may be a short fault. The manager does not do it by itself.

With two copies a site, no single pair keeps the site out. Each of the four pairs was left cut in turn, on two lanes, and the site returned each time.

**Test.** `one_cut_pair_keeps_a_site_out` in `checks/known-issues`, expected to fail.
