# A killed update left its snapshot for good

**How it showed.** An independent test of the operator's tools killed `backup update` while it waited for its snapshot, and ran it again at once. Seven kills of eight left a snapshot.

**Cause.** The second run forgot the name, since the manager did not list it yet.

**Fix.** The manager [begins no command whose caller has gone](new-abandoned-command-runs-later.md). And the name is remembered until the next point is complete, and for as long as the snapshot is being taken.

**Test.** `a_snapshot_that_a_killed_update_has_ordered_is_deleted_later`.

**Cost.** None.
