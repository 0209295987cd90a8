# A gateway that had saved how far it had written did not always stop a group that had gone back

**How it showed.** An independent review of [L24](L24-survivor-and-witness-both-old.md) found two ways in which old data was served although a gateway that knew better was running.

1. The gateway had restarted, and the hosts of that group used another gateway.
2. The gateway had written at a promoted site. That site and the witness's disk were lost while the manager was down, and the former survivor returned. It served reads, while every write through that gateway failed.
   Since the point was on disk, a restart of the gateway no longer ended that, and a promotion was refused as needless.

**Cause.** A gateway was given a group's placements only when a host opened one of its volumes. It spoke only to those copies. And a member ignored a point of any timeline but its own.

**Fix.** A gateway that starts looks up the groups of its saved points in its directory, connects to their copies, and tells them the points. A member that hears of a write in a later timeline is not trusted, so the group waits for a promotion.
Its log is not marked as damaged, because it has lost nothing of its own timeline.

**Test.** `a_gateway_that_has_restarted_speaks_although_no_host_uses_it` and `a_former_survivor_stops_when_a_gateway_knows_of_a_promotion`. `a_gateway_that_has_restarted_speaks_for_a_group_that_none_of_its_hosts_use` stages the first on real processes.

**Cost.** A gateway keeps more connections. If the manager has forgotten a promotion too, the next one may rank below it, and must then be repeated. A gateway that wrote in the forgotten timeline stops the group until then, even if other gateways have been served meanwhile.
A thief with a gateway's credential can name a timeline that no promotion reaches, and one with a node's can have a gateway name it for that node's group. The members must then be restarted once the thief is out, and [that gateway must forget the point](new-forgery-outlasts-removal.md) first.

**What remains.** A gateway that has lost its copy of the directory speaks only [once it has reached a manager](new-cache-lacks-a-group.md). The rest is L24.

**Review.** An independent review took the disks of both sites, the witness and the catalog back to before a promotion, once, on real processes. No read was served, and `status` named `group promote`.
The first promotion ended with an error, and the second brought the group back. See `every_disk_goes_back_to_before_a_promotion`.
Another tried to have an honest gateway stop a healthy group. On the state machines, two promotions in turn gave up writes whose points it had saved, and it restarted before, during or after the first. The group took writes each time,
because a point of an earlier timeline is ignored. It found only the case under Cost, by reading. Only inherited points are told unasked, which has no test of its own. That leaves none out, since a gateway never drops a shard that it has used.
The script `split_is_forgotten_without_the_manager` now leaves that gateway down, which is what the README lists. In one run each it read old data, and its control did not.
