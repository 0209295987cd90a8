# L21: `--resume manual` holds nobody after maintenance and a cut

**How it showed.** Site b's node was stopped cleanly, and the link was then cut. A guest at b got errors, and its replacement at a wrote. When the link healed, the old guest's retry was accepted with no `group resume`.

**Cause.** A hold was decided once, when the site left, on the assumption that its hosts would be forwarded. A later cut changed no configuration.

**Fix.** When a gateway that uses the group goes silent, and its site has no member and is not held, a member closes its route to that site at once and tells the witness. The witness proposes the same members with one more loss
for that site, which holds it as a lost arbitration does. This also covers a site that was resumed while it was still out.

A member may see no silence, because it restarts or because the cut resets its connections. So with each open route it tells that site's gateways the site's count of losses. A gateway that has reached no member for 0.8 s
returns the count when it connects again. If the count is still the same, the cut has led to no hold, and the member acts as above before it takes any request.

The gateway saves such a cut in its folder until a route opens again, so its own restart does not lose it. A gateway that has never had a route does not know the count. If it reaches no member for 1.6 s after a host first asks, or fails a request for that reason,
it reports a cut without one, and the member assumes the present count. A plain restart of a gateway reports nothing.

**Test.** `a_site_that_is_cut_off_during_its_maintenance_is_held_each_time` and the test after it in `crates/twinsite/tests/end_to_end/rolling_restart.rs`, and `tests/histories/maintenance.rs` in the protocol crate.

**Cost.** During a site's maintenance, one of its gateways that is cut off or frozen for 0.8 s costs the whole site a `group resume`. So does an outage of all a shard's members for that long, which the gateway cannot tell from a cut.
While no witness can be reached, that site is refused, and `status` does not show it as held. A report, a route and a gateway's request for routes each have one more field.
A gateway that is cut off before it has had a route can cost its site a second `group resume`, if the first was given before the gateway reached a member.

**What remains.** If no member saw the cut, and the gateway loses its folder and starts again only as the link heals, nobody knows of the cut. `known_issue_a_cut_that_no_member_saw_is_lost_with_the_gateways_folder` shows that.
No fix is possible, because every process sees the same as when that gateway's machine was simply reinstalled, with no cut. A gateway's outage holds no site at any other time either.
The same goes for a gateway that is down throughout such a cut, and for a cut during which no host at that site has yet opened a volume of the group.

**Review.** An independent review found that a cut which resets the connections held nobody. The gateway's report mends that, and the case in which the members restart. It also found two needless holds, each of which cost the site its service.
A member that had been paused took every gateway for silent, and now ignores a silence for 0.4 s after a pause. A member that had been cut off and removed held the site when it was admitted again, however much later, and now forgets the silence when it leaves.

A second review followed the gateway's report through restarts, resumes and routes that arrive from several members, and found nothing. The tests fail without the report, and without the two rules against needless holds.
It notes that a gateway notices a silent cut only after 0.8 s, so it reports one only if that lasts 1.6 s.

A third review ran real gateways whose saves of cuts hung, failed or found no space. Each served, stopped and started as usual, and the cut still held the site. Three restarts of the gateway during the maintenance held nothing.
By reading, a gateway that cannot replace its file reports an old cut again at each start, which can cost a site that is under maintenance a needless `group resume`.

## With grants
A cut that nobody saw still holds no site, but that no longer lets a replaced guest write: its successor has taken the seat in the log. `a_guest_that_was_replaced_during_a_cut_that_nobody_saw_stays_fenced` shows that.
What remains needs a writer that has no seat: an anonymous TCP client, or a process on a shared volume that names none.
