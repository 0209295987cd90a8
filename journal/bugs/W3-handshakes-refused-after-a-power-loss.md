# W3: handshakes are refused after a loss of power, on etcd

**Found by** CI, where `a_power_loss_of_everything_loses_no_acknowledged_write` failed in 1 and in 4 of 36 runs on etcd. An independent test of the neighbouring software found the cause.

**How it showed.** Everything restarts. A host connects, and is refused after 6.5 s. With the gateways started 1.5 s early, that happened in 5 runs of 5.

**Cause.** Two timers of about 6 s raced.
- etcd gives every lease its full life again when it restarts. The restarted manager had a new lease, so it waited for its own former key. The witness waited for a manager, and no group served.
- An anonymous handshake asked the manager once, after 0.5 s. It kept that silence as the answer, and was refused when the shard failed it.

**Fix.** A manager keeps its lease's id in its folder, and revokes that lease before it stands for election (`leadership/succession.rs`). The folder's lock shows that the last run has ended.
If a copied folder makes it revoke a live manager's lease, that costs one election, since etcd checks the leader's key in every write. And a handshake is refused only if the manager does not help after the shard has failed it.

A manager now leads 0.1 to 0.3 s after etcd answers, and the hosts are served after 1.1 to 1.4 s.

**Tests.** `a_restarted_manager_does_not_wait_for_its_former_lease` and `a_manager_that_was_away_at_first_is_asked_again_before_a_handshake_is_refused`. The test that failed is unchanged, and has passed 134 times of 134 on etcd, on a busy machine.

**Cost.** One call to etcd and one small file at each start. Where the manager is silent too, an anonymous handshake is refused up to 2 s later.

**Not done.** A handshake could wait for as long as it takes, but it is promised an answer within 10 s.
