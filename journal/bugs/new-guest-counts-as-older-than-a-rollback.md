# A guest that started in an outage just after a rollback counted as older than it

**Found by.** The simulator ([a million seeds](../a-million-seeds.md)).

**How it showed.** The guest's requests got `EIO` for good.

**Cause.** Such a guest is [dated](../connecting-during-an-outage.md) by the last fence that the manager has heard of. The report that confirms a rollback also has its fence.
But the manager ignored that copy once it was out, and the other copy's last report could be older.

**Fix.** A copy that is out still counts if it has committed the last rollback, and no promotion has followed. Its log cannot have diverged then.

**Test.** `a_guest_is_newer_than_a_rollback_even_if_the_copy_that_reported_it_has_left` fails without the fix. `a_copy_that_a_promotion_has_left_out_dates_no_guest` guards the other side.

**What remains.** No latest report may show the rollback, as after a restart of that copy or of the manager. The catalog would have to keep each shard's index of the rollback.
`known_issue_a_guest_is_older_than_a_rollback_that_no_latest_report_has` is expected to fail.
