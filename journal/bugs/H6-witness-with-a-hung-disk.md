# H6: A witness with a hung disk started a change that it could not save, and defeated the standby

**How it showed.** Ten seconds after the witness's disk hung, a blip of the link or a clean restart of one node stopped a healthy group for good. Neither a standby nor three members of four could go on.

**Cause.** A slow disk held back only admissions. The witness still proposed removals, at which the members stop committing, and it said that it could decide until one of them waited for the disk.

**Fix.** The witness tests its disk every second ([S1](S1-witness-shown-as-ready.md)). While a save has taken over a second, it takes no step for a group that is current at both sites. Once one has taken 4 s, it tells that
group's copies that it cannot decide, until a save takes less. The copies then do what they do without a witness. The witness only does less than before, so no rule of membership has changed.

A disk that had hung less than 2 s before a change was still missed. So the witness now answers each health check with a save of its own, as the members do, and proposes no removal until that is durable. Groups that are checked together share one save.

Closing all connections, as a node does, would have been simpler, but would take its lease from a survivor whose link is cut. So groups with exposure are treated as before.

**Test.** `witness_disk_hangs_then_link_blips` and `witness_disk_hangs_then_node_is_lost`, in the simulator's family `slowness`. `a_witness_whose_disk_hangs_just_before_a_blip_does_not_stop_the_group` catches the planted bug `ProposeUnprobed`.

**Cost.** A witness whose every save takes over 4 s no longer arbitrates at all, where before it did so too late. `status` says so. With such a witness and one copy a site, a node that restarts waits, as it does when the witness is down.
A failover waits for one more save, which runs beside the members' own.

**What remains.** A disk that hangs during a removal, or less than 2 s before a site is admitted, is like [a witness that dies then](H5-witness-dies-during-a-change.md).

**Review.** An independent review read the witness's changes for a state in which it would stay aside with a sound disk, and found none. It added the test of what remains. The save in each health check has had no review.
