# E1: A purge during a split outlived the clone that had made it safe

**Found by** an independent test of snapshots and clones.

**How it showed.** During a split a snapshot's volume was cloned and purged. The survivor was lost during the resync. After the promotion the clone could not be opened, and data from before the split was gone. The clone was listed as ready, and `status` said OK.

**Cause.** A purge is in the layout, and outlives a promotion. The clone is in the survivor's log, and does not. The joiner erased the volume as soon as its source told it to.
The warning about a lost clone went by the clone's origin in the catalog, which the purge had removed.

**Fix.** The catalog records each rollback and clone until both sites are reported to have it (`types/restores.rs`). Until then no layout deletes its origin: a purge is a plain deletion that is finished later, and a deleted snapshot stays out of the layout.
A promotion that undoes the clone takes both back. A joiner also keeps a volume of which its own log's tail has a clone.
A lost clone is recognised by what its serving shard lacks. The preview, `status` and `volume list` name it, and backups leave it out.

**Rejected.** Having only the joiner keep the volume. The purge would still follow the promotion if the clone's snapshot is given up, and the clone would be sent whole beside its origin, which takes twice the room.
Refusing the purge would break scripts that work today.

**Test.** `a_clone_is_made_again_although_its_origin_was_purged_before_the_resync`, `a_clone_that_is_given_up_is_named_and_its_purged_origin_can_be_undeleted` and `the_operator_can_have_an_origin_erased_at_once`.
The simulator's scenario `restores` catches `DeleteClonesOrigin`. It used to do so only by rot, and no longer did in 3,400 seeds once a returning copy kept what it had when it left.
A joiner with room keeps the origin of its own accord, so the planted bug now also takes it for short of room. With a resync that is paused until the survivor is lost, seed 72 shows the loss at the promotion itself.

**Cost.** During a split, what only the origin holds is not freed at either site, unless the operator gives `--accept-data-loss`. Each clone or rollback costs one more change of the catalog, which has new fields.
An older manager ignores them, and behaves as it always did.

**An old catalog** has no record of what was restored since. If it is restored during a split, it assumes a restore behind each of the operator's deletions: see [the adopted clone](new-adopted-clone-reads-zeros.md).

**Review.** An independent review showed that a clone which the previous release had made in the same split had no record. During a split, records are now derived for each clone and for the last rollback, unless the other site is reported to have them.
So after a restart of the manager, an old clone's origin may wait needlessly. The test is `a_clone_without_a_record_keeps_its_origin_until_the_other_site_reports_it`.
