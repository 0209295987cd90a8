# `status` said OK for three faults for which `doctor` failed

**How it showed.** Writing and running [the experiment](../testing-the-claims.md) showed that health was OK with a broken path that no group's state showed, with a site whose only gateway had been down since the manager started,
and with a volume that was attached at one site only.

**Cause.** `doctor` worked these out for itself, and the advice, from which health follows, never saw them.

**Fix.** The status lists a process that has lacked a connection for 2 s, and the volumes that are attached at one site. Each gives advice, as does a site without a gateway.

**Test.** `status_names_a_broken_path_that_nothing_else_explains`, `status_misses_a_gateway_that_was_down_before_the_manager_started` and `a_volume_that_is_attached_at_one_site_only_is_named`.

**Cost.** The status has one more field. A deployment without a gateway at each site is never OK once it has a group.

**What remains.** A gateway that this catalog has never heard is not missed if another of its site reports, and its attachments count for both sites (`known_issue_a_gateway_that_was_never_heard_counts_for_both_sites`).
An attachment is only a name. So two histories look the same to the manager: the name is that of a gateway that is down, or of a sound host with a certificate, which never talks to a manager.
To warn of both would keep every deployment with such hosts from being OK. A gateway that an earlier manager has heard [is remembered](new-gateway-forgotten-at-a-restart.md).

**Review.** An independent review saw each test fail without its part of the fix.

**Later.** `status` no longer counts such a name for both sites. It lists the volume as one for which that is unknown, and stays OK.
