# L11: After a rollback, two sites that were in sync held different data

**How it showed.** In two ways. A survivor served on the stale copy's lease while the witness was down, and was then rolled back by 5 s. The stale copy was admitted with the writes that the survivor had lost. And with two copies a site, both sites
lost power, both disks of site a lost their last 0.3 s, and that site returned first. In both, `status` said `in-sync`, and the sites read different data.

**Cause.** A member that had restarted was checked only against the witness's watermark, which lacked those writes. In the second case the two members of one site also vouched for each other.

**Fix.** A survivor [commits only what a recorder has saved](L12-survivor-loses-newest-writes.md), and a resync sends only what is committed, so the first rollback is noticed.

For the second, no design keeps both the right answer and the service. "Both sites lost power, and site a is intact" and "both lost power, and site a lacks its last second" look the same to that site and to the witness, unless every write in sync
waits for the witness as well. So members of one site no longer vouch for each other. The site waits for a member of the other, or for a promotion, after which the resync compares the images and the other site keeps what differs as diverged data.

**Test.** `what_it_committed_with_the_stale_copy_alone_is_not_lost_in_silence`, the model's `a_site_returns_alone_with_both_disks_old`, and the simulator's script `one_site_returns_without_its_last_writes`. The last two catch the planted bug `TrustSibling`.

**Cost.** After a loss of power at both sites, one site is no longer enough, even with two copies. It needs `group promote`, which loses nothing if its disks are sound. The audit's `both_sites_dip_one_returns` is expected to fail for that reason.

**Review.** An independent review reran both scripts. It found that the audit's expected failure would also have passed on lost data, and narrowed it to a stall.
