# W7: A cut between one pair of nodes keeps a whole site out

**Found by.** An independent review of the project's records.

**How it showed.** A group had two shards, and the link healed but for the nodes of one. The other shard's copy stayed out too. With one shard and two copies a site, the copy that reached everybody did return.

**Cause, as read.** A copy is admitted only once it reaches every member, and a site returns only with a copy of every shard.

**Open.** No fix has been tried.

**Test.** `one_cut_pair_keeps_a_site_out` in `checks/known-issues`, expected to fail.
