# A node that dropped its copy forgot its promise and its configuration

**How it showed.** One seed in 1.4 million of the simulator had two winners, with only one old disk. Site a went on alone, and its copy moved from n2 to n0. The witness restarted on a disk that held the first configuration,
and n2 was given a copy again. Both members of that configuration then promised the witness, neither knew of a later one, and the stale site went on alone.

**Cause.** Dropping a copy dropped its acceptor's state, so an ordinary move had the effect of a lost disk.

**Fix.** A node keeps the promise and the active configuration of a copy that it drops, and a later copy of that group starts from them. This is ported from `64be1f4`.

**Test.** `a_witness_with_an_old_disk_does_not_go_back_to_a_replaced_configuration`. There is no planted bug, because the simulator reaches this history too seldom to catch one.

**Cost.** A node's disk holds one configuration for each group that has moved away from it, even if the group is later deleted elsewhere.
