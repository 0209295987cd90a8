# H6: A witness with a hung disk started a change that it could not save, and defeated the standby

**How it showed.** Ten seconds after the witness's disk hung, a blip of the link or a clean restart of one node stopped a healthy group for good. Neither a standby nor three members of four could go on.

**Cause.** A slow disk held back only admissions. The witness still proposed removals, at which the members stop committing, and it said that it could decide until one of them waited for the disk.

**Fix.** The witness tests its disk every second ([S1](S1-witness-shown-as-ready.md)). While a save has taken over a second, it takes no step for a group that is current at both sites. Once one has taken 4 s, it tells that
group's copies that it cannot decide, until a save takes less. The copies then do what they do without a witness. The witness only does less than before, so no rule of membership has changed.

Closing all connections, as a node does, would have been simpler, but would take its lease from a survivor whose link is cut. So groups with exposure are treated as before.

**Test.** `witness_disk_hangs_then_link_blips` and `witness_disk_hangs_then_node_is_lost`, in the simulator's family `slowness`.

**Cost.** A witness whose every save takes over 4 s no longer arbitrates at all, where before it did so too late. `status` says so. With such a witness and one copy a site, a node that restarts waits, as it does when the witness is down.

**What remains.** A disk that hangs less than 2 s before a change begins, or during one, still leaves that change unsaved, like a witness that dies in the middle of it.
`known_issue_a_witness_whose_disk_hangs_just_before_a_blip_stops_the_group` shows that.

**Review.** An independent review read the witness's changes for a state in which it would stay aside with a sound disk, and found none. It added the test of what remains.
