# While one node is down, a large copy gets no turn

**Found by** an independent test of the core, on `342a106d`. 0.4.1 did not have it.

**How it showed.** A group lay on two nodes a site, and one of site b's was down. A drain within site a, of 100 MiB to 209 MiB of free space, stayed queued. So did the refill of an empty node while its neighbour was down.

**Cause.** A group whose shards have not all been heard gets only a quarter of a disk's room. The witness judged that for all of a group's joiners together, whatever their site. A source also asked for every shard of an absent site, although a site without an ordered image is admitted shard by shard.

**Fix.** Coverage is judged for each joining site. A source asks for the other shards only while the witness announces the group's backlog, which it does just as long as they must join together.

**Tests.** `a_move_within_one_site_gets_its_turn_whatever_the_other_site_lacks` and `an_empty_node_is_refilled_while_its_neighbour_is_down`.
