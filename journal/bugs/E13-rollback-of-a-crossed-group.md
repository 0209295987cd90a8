# E13: A group that refused writes carried out a rollback

**Found by** an independent test of snapshots and rollbacks under faults.

**How it showed.** Each site had lost a different shard. A rollback succeeded, a site was lost, and the promotion served one volume rolled back and one not.

**Cause.** The hold that protects a site's ordered image stopped only the gateways' writes. Nor did the count of writes at risk know of rollbacks.

**Fix.** No shard prepares or commits a rollback while the configuration holds writes, and the command says why. One that has been prepared waits. It cannot be aborted instead, since another shard may have committed it before the hold.
A rollback counts as one write at risk in each shard that it changes.

**Test.** `a_group_that_refuses_writes_refuses_a_rollback_until_it_takes_them_again` and `a_rollback_counts_as_a_write_at_risk`. The simulator catches `RollBackWithComplements`, and its bounds on the writes at risk count rollbacks.

**Cost.** If the hold begins between a rollback's two commits, the volumes refuse reads too until it ends.
