# L13: A promotion applied a write that a removed node had logged late

**How it showed.** In 4% of the seeds of `stopped-clocks`, when the simulator did not excuse it. A node was removed while its clock stood still, and went on logging writes until its lease had run out by that clock.
A promotion applied them, so that image had them without writes that the survivor had acknowledged before they were issued. That breaks P4.

**Cause.** A promotion applies the whole tail of a log, because any entry there may have been acknowledged. The node cannot tell which were not, since only a message shows it that time has passed.

**Fix.** Every acknowledged entry is also in the log that the members went on with. So the end of that log, at the moment when they went on without a copy, is the copy's **tail limit**. A copy that is out discards the entries of earlier views
beyond it, as Raft's followers discard what a new leader lacks. It hears the limit in any of four ways.
- The witness that removes it takes the limit from the members' acceptances, and saves it with the configuration. It is thus durable before any shard acknowledges a write. The announcement of a promotion carries it.
- The members keep it in their log. They send it to every witness, so a standby has it too, and so does a witness that has lost its disk.
- The manager keeps what the witnesses report, and tells each witness that starts.
- Trusted members send it to the copy itself when they meet it.

We had tried a lease check before every write. That took two round trips where one is promised.

**Test.** `a_promotion_leaves_out_what_a_removed_node_has_logged_on_an_old_lease` and four more in `lost_sectors/stopped_clock.rs`. The simulator no longer excuses such writes. It judges a promoted image as it is. It applies the limits
that have been sent or saved only to the preview of a promotion, and to a stopped node whose clock has stood still. It catches the planted bug `KeepLateWrites`.

**Cost.** None for a write. Reports, announcements, statuses, logs and a witness's records have a field more, so the wire's version is 14 and the disk format 10. A witness's calls to the manager and the catalog have one too.

**What remains.** The copy may be promoted before it has heard any member, by a witness that has lost its disk or never heard the survivor, and that the manager has not told either. In one history its last entry was acknowledged just before the removal, and in the other it was logged afterwards.
Its disk is the same in both, so if all who knew better are gone, no fix is possible while a write takes one round trip.
`known_issue_a_late_write_is_promoted_if_the_survivor_and_the_witnesss_disk_are_both_lost` shows it. Nor is there a limit for an omitted member that was never removed, which is promoted only with `--accept-older-image`.

One more sync at the sequencer would not do, so we did not build it. The sequencer would record that the other site has an entry, and a promotion would leave out its own site's entries that have no such record.
But let a be the sequencer, and let it log its own site's write u and then b's write v. In one history b receives both, commits them and acknowledges v, and is lost before a has heard of that. In the other, u and v reached a after its removal.
The disk of a is the same in both. The first must keep v, and also u, which a host at b may have read, and the second must not keep u. So b would have to wait for a's record before it committed u, and v would take two round trips.

**Review.** An independent review found that a limit could [discard a committed entry](new-limit-discards-a-committed-entry.md), and that the simulator applied limits to every stopped node. Both are fixed.
It staged a promoted survivor whose disk had gone back, which limits no other copy. Old witness disks, standbys, omitted members, several shards and hostile limits were only read, and left to 17,000 fresh seeds of the simulator, of which none failed.
