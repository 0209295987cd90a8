# L102: a rollback left half a disk under a copied volume's name

**Who found it.** Independent tests of the operator's tools and of the journal's leads.

**How it showed.** A snapshot was taken during `volume copy`, and a later rollback left 13 of the new volume's 32 MiB. A rollback between the reading back and the naming made `backup restore` report success for zeros.

**Cause.** Only its name said that a volume was unfinished, and it counted as created when its filling began.

**Fix.** From version 21 the volume's record says that it is a draft, and in which revision it became whole. Earlier snapshots do not have it: a rollback spares it, a clone is refused, a backup leaves it out, and the layout tells the nodes to serve none of those images. The renaming is refused if the group has been promoted since the draft's access was set, which both commands do before they read it back.

The shards still take the draft's image. Leaving it out of the log's entry would have kept the fact without a catalog, but a shard with only drafts would have had an empty snapshot, which the log takes for one that has been released.

An independent review found that this first fix left too much out. A draft that was undeleted under another name stayed one for good, and so did a finished copy whose renaming and deletion an old catalog had missed. At version 20, a name such as `restoring-20310131` counted as a draft's. Snapshots or backups then omitted volumes that hosts were using. Now a draft ends with any other name, and only the exact forms of the names count. In doubt a volume is whole, so an adopted draft is too, until its command goes on and says what it is. The manager believes that only of a volume that has such a name and has never been renamed.

**Test.** The manager's tests in `drafts.rs`, `only_the_names_that_a_copy_or_a_restore_makes_are_taken_for_a_drafts`, `a_snapshot_that_was_taken_during_a_copy_does_not_have_the_new_volume` and `a_draft_is_named_only_if_no_promotion_has_followed_its_filling`.

**Cost.** A layout lists each such image for as long as its snapshot exists.

**What remains.** A catalog that is restored from before such a snapshot lists it as `found-`, and takes it to have the volume. A copy that ends during a split keeps its name if the other site is then promoted, although that site has only a part of it.
