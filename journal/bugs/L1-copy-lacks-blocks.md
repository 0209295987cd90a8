# L1: a copy that knew that it lacked blocks counted as in sync, and could win a split

**How it showed.** A node restarted without its data file. `wait in-sync` returned after a second, `status` and `doctor` passed, and the loss of the other site
then cost 170 of 200 MiB. If the whole copy was away while the refill ran, the refill ended for good, and `status` advised restoring from a backup what the other site had.

**Cause.** The pass of the scrub that a damaged copy is owed was known to that copy alone. The pass counted as done even if it had found no other member to fetch from,
and nothing remembered what it had failed to repair.

**Fix.** Each copy has a `Completeness`, which is in its status and in its report to the witness. It is not whole while it is owed a pass, or while it lacks sectors for which it has yet to ask the other members.
- The manager does not count such a copy as in sync. The group is `degraded`, `wait in-sync` waits, and `doctor` fails for the loss of the other site.
- The witness tries the site with the more complete copies first, whichever is preferred. That only orders choices that were already safe.
- No member is retired while a copy that stays is not whole.
- Each copy [records what no member could supply](new-lost-sectors-not-asked-again.md), and asks again after every admission, so a refill outlives any restart.
- A backup is advised only once every copy has been asked. Among promotions that go back in time, one whose images lack no blocks is suggested, and the preview names a damaged disk.

**Test.** `crates/protocol/tests/histories/refill.rs`; `a_copy_that_lacks_blocks_serves_but_is_not_in_sync` and `a_backup_is_advised_only_once_every_copy_has_been_asked` in the manager;
`the_promotion_of_a_copy_that_has_lost_its_blocks_is_not_suggested_beside_a_whole_one` in the command line.

**Cost.** Any damage that recovery reports, even to the journal alone, keeps the group `degraded` until one pass has read the whole shard, and the preferred site can lose a split meanwhile.
The report, the status, the journal and the checkpoint have new fields. The API has the condition `refilling`, and `lacks_blocks` in a promotion's images.

**What remains.** If the whole copy is lost or stopped during the refill, the other one serves, and reads of the blocks that it lacks fail until the whole copy is back.
The first write to part of a damaged block makes a checkpoint ask for another pass, even if the block is known to be lost at every copy. A group with many such blocks therefore stays `degraded` while hosts keep reaching new ones.
Each pass still ends, and the group does lack those blocks, so this is left as it is.

**Review.** An independent review reran the reproductions, and saw the tests of the manager and the command line fail without the fix. It found that a survivor with lost blocks [let the absent copy's disk be wiped](L17-only-current-copy-removed.md).
