# L21: `--resume manual` holds nobody after maintenance and a cut

**How it showed.** Site b's node was stopped cleanly, and the link was then cut. A guest at b got errors, and its replacement at a wrote. When the link healed, the old guest's retry was accepted with no `group resume`.

**Cause.** A hold was decided once, when the site left, on the assumption that its hosts would be forwarded. A later cut changed no configuration.

**Fix.** When a gateway that uses the group goes silent, and its site has no member and is not held, a member closes its route to that site at once and tells the witness. The witness proposes the same members with one more loss
for that site, which holds it as a lost arbitration does. This also covers a site that was resumed while it was still out.

**Test.** `a_site_that_is_cut_off_during_its_maintenance_is_held_each_time` in `crates/twinsite/tests/end_to_end/rolling_restart.rs`.

**Cost.** During a site's maintenance, one of its gateways that is cut off or frozen for 0.8 s costs the whole site a `group resume`. While no witness can be reached, that site is refused, and `status` does not show it as held.
A report has one more field.

**What remains.** A member keeps the fact only in memory until the witness has acted, and it knows only of gateways that were connected to it. So the site is not held if every member that saw the cut restarts first,
or if the cut begins before the site's gateways have connected to the members.
