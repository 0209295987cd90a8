# L21: `--resume manual` holds nobody after maintenance and a cut

**How it showed.** Site b's node was stopped cleanly, and the link was then cut. A guest at b got errors, and its replacement at a wrote. When the link healed, the old guest's retry was accepted with no `group resume`.

**Cause.** A hold was decided once, when the site left, on the assumption that its hosts would be forwarded. A later cut changed no configuration.

**Fix.** When a gateway that uses the group goes silent, and its site has no member and is not held, a member closes its route to that site at once and tells the witness. The witness proposes the same members with one more loss
for that site, which holds it as a lost arbitration does. This also covers a site that was resumed while it was still out.

A member may see no silence, because it restarts or because the cut resets its connections. So with each open route it tells that site's gateways the site's count of losses. A gateway that has reached no member for 0.8 s
returns the count when it connects again. If the count is still the same, the cut has led to no hold, and the member acts as above before it takes any request.

**Test.** `a_site_that_is_cut_off_during_its_maintenance_is_held_each_time` in `crates/twinsite/tests/end_to_end/rolling_restart.rs`, and `tests/lost_sectors/maintenance.rs` in the protocol crate.

**Cost.** During a site's maintenance, one of its gateways that is cut off or frozen for 0.8 s costs the whole site a `group resume`. So does an outage of all a shard's members for that long, which the gateway cannot tell from a cut.
While no witness can be reached, that site is refused, and `status` does not show it as held. A report, a route and a gateway's request for routes each have one more field.

**What remains.** Members and gateways keep the fact only in memory until the witness has acted. So the site is not held if no member remembers a silence and the gateway restarts before the link heals, which
`known_issue_a_cut_is_forgotten_if_the_members_and_the_gateway_restart` shows. Nor is it held if the cut begins before the site's gateways have used the group.

**Review.** An independent review found that a cut which resets the connections held nobody. The gateway's report mends that, and the case in which the members restart. It also found two needless holds, each of which cost the site its service.
A member that had been paused took every gateway for silent, and now ignores a silence for 0.4 s after a pause. A member that had been cut off and removed held the site when it was admitted again, however much later, and now forgets the silence when it leaves.

A second review followed the gateway's report through restarts, resumes and routes that arrive from several members, and found nothing. The tests fail without the report, and without the two rules against needless holds.
It notes that a gateway notices a silent cut only after 0.8 s, so it reports one only if that lasts 1.6 s.
