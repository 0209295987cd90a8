# H17: There was no manager to promote with when etcd was full, or a certificate had expired or been rotated

**How it showed.** A link cut with 3,600 busy groups filled etcd, and `status` did not say so. After the next restart of a manager, no command worked, although all of etcd's members and all managers ran. Separately, a preferred
manager whose certificate had expired stayed the leader, so that nobody could call any. And after the documented replacement of etcd's authority, etcd refused each manager at its next connection.

**Cause.** Every change of a count of writes at risk saved the group's whole last known state. Becoming the leader takes writes, which a full etcd refuses. The election looked only at etcd, for which a manager has another
certificate. etcd reads its trusted authorities only when it starts, and the procedure left out the restarts.

**Fix.** A change to nothing but counts above zero is saved at no more than about 500 records a second, and at once while fewer than 100 groups change. A full etcd [shows as a catalog that is down](S9-catalog-cannot-be-written.md). If nobody can be elected
because it is full, each manager reads the log and leads without changing it, as one that has lost etcd does. Callers prefer the preferred manager, and an elected one as soon as there is room. A manager whose certificate has
expired gives up both keys. The procedure, and the output of `certificates --rotate`, now include the restarts of etcd. The old authority of etcd also certifies the new one, and holders show all such certificates with their own,
so an etcd that has not been restarted accepts them, also after several rotations.

A leader whose port was blocked kept its place too, since etcd still heard it. Each manager now has a key in etcd that says whether nodes are calling it, which they do with a standby only when they cannot reach the leader.
A leader that no node has called for 9 s, while another manager is called, withdraws until a node calls it again or no other manager is left.

**Test.** `the_counts_of_a_long_cut_are_saved_at_a_bounded_rate`, `with_etcd_full_status_promote_and_backup_work_after_every_manager_has_restarted`, `a_manager_whose_certificate_has_expired_makes_way`, `a_manager_that_no_node_can_call_makes_way`,
`etcds_authority_is_replaced_whether_or_not_its_members_are_restarted`, `etcd_accepts_the_managers_after_many_rotations_without_a_restart` and `etcds_old_authority_is_void_although_it_has_certified_the_new_one`.

**Cost.** The saved counts may be 1.2 s old with 600 busy groups, and 7 s with 3,600. That shows only if the survivor, the witness and the manager are all lost. An authority's certificate now allows authorities below it, and each rotation adds a certificate to the credentials for etcd.
Each manager reads one more range from etcd four times a second. A preferred manager that has withdrawn leads again only once a node has lost its manager, or has restarted, and so asks them all.

**Review.** An independent review ran the rotation as documented, with five members, and it worked. It found that the reproduction, which skips the restarts, still failed, and added the certification of the new authority.
A second review saw `a_manager_that_no_node_can_call_makes_way` fail without the withdrawal. By reading, it found no way for managers to keep deposing each other: one withdraws only while no node calls it, and returns only once one does or it is the last.
A third checked with OpenSSL that after four rotations the newest authority alone accepts nothing that an earlier one signed, even with every cross-certificate shown, and that each earlier one accepts the newest credentials.

**What remains.** etcd accepts what the old authority signed until it is restarted. Only etcd can change when it reads its authorities. The chain has been tested through ten rotations, and an authority that was made before this fix does not allow it.
`doctor` fails as soon as a new connection would be refused. A leader that some node still reaches keeps its place. While etcd is full and the preferred manager is down,
callers agree on a manager only if they list them in the same order.
