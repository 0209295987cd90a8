# Two machines write one exclusive volume under one host's name

**Found by** independent tests of NVMe and of other systems' failures, at `342a106d`.

**How it showed.** Two clones of one image had the same NQN, and both wrote. So did a replaced machine, by a gateway that had missed the new registration.

**Cause.** The log knew a host only by its name, and only gateways knew of registrations.

**Fix.** The host's record names the machine that has the grant, by its NQN and host id. A volume's policy has the oldest registration that may still connect, and a new one ends the open paths. `hosts register` waits for the logs.

**Test.** `a_grant_serves_one_machine_at_a_time`, `only_one_machine_writes_under_a_hosts_name`, and the ledger in `stale_hosts.rs` in the manager's tests.

**Cost.** A machine whose host id changes needs `volume attach`. A volume's policy has 16 more bytes for each host that has been registered anew.

**What remains.** An independent review found these.
- True clones have the same host id too, and both write. Only their addresses differ, and so do those of one machine with two networks.
- A path that was opened before the finalising names no machine. Until the host opens another, a second machine is taken for it.
- A gateway that has missed the finalising opens no new path for a host whose machine the log knows.
