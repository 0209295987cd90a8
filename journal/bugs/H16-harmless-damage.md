# H16: one bad sector or bit that touched no data stopped a node for good

**How it showed.** A lone survivor exited at every start if a read of the unused part of its journal returned `ENODATA`, or if one bit of `FORMAT` had flipped.
A witness, a gateway or a manager whose `FORMAT` was missing or damaged never started either.

**Cause.** Only `EIO` counted as a bad sector, although Linux reports a medium error on a direct read as `ENODATA`. The marker was restored only in a node's folder, and only if it was missing or truncated.

**Fix.** `ENODATA`, `EILSEQ` and `EBADMSG` count as a bad sector too. The marker holds its line twice, and either one is enough, so no flipped bit can name another owner or format.
A marker that is missing, unreadable or garbled is written again if a checkpoint names the node. The other roles keep a second copy of it, `marker.copy`. A marker that plainly names another owner or format is still refused.

**Test.** `a_marker_with_any_one_flipped_bit_or_a_bad_sector_is_restored`, `a_marker_that_is_lost_or_garbled_is_restored_for_its_owner_alone` and
`every_error_by_which_linux_reports_a_bad_sector_counts_as_one`, in the storage crate. The simulator now strikes the marker with every kind of file fault.

**Cost.** The marker's format changes.

**Review.** An independent review read how the marker is restored for old formats, other owners and a crash in the middle, and found no fault. It found [a relative](new-witness-panics-on-a-flipped-bit.md) in the witness's records.
