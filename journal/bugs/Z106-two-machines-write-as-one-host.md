# Two machines write one exclusive volume under one host's name

**Found by** independent tests of NVMe and of other systems' failures, at `342a106d`.

**How it showed.** Two clones of one image had the same NQN, and both wrote. So did a replaced machine, by a gateway that had missed the new registration.

**Cause.** The log knew a host only by its name, and only gateways knew of registrations.

**Fix.** The host's record names the machine that has the grant, by its NQN and host id. A volume's policy has the oldest registration that may still connect, and a new one ends the open paths. `hosts register` waits for the logs.

At first a host that stayed connected through the finalising named no machine, so a second one wrote beside it and then shut it out, as an independent review found. Gateways now replace such paths between writes, as they do those that have lapsed. To end them in the log would have failed writes in flight, and every path at a gateway that had missed the finalising.

**Test.** `a_grant_serves_one_machine_at_a_time`, `a_path_that_names_no_machine_is_replaced_between_writes_once_version_21_is_in_force`, `only_one_machine_writes_under_a_hosts_name`, and the ledger in `stale_hosts.rs` in the manager's tests.

**Cost.** A machine whose host id changes needs `volume attach`. A volume's policy has 16 more bytes for each host that has been registered anew.

**What remains.** An independent review found these.
- True clones have the same host id too, and both write. Only their addresses differ, and so do those of one machine with two networks.
- The first machine to open a path after the finalising is taken for the host. That can be a second one, if the host is away or no path of its ever pauses in its writes.
- A gateway that has missed the finalising opens no new path for a host whose machine the log knows.
