# L28: diverged data had no checksum, and was exported wrong or cut short with exit 0

**How it showed.** With one bit flipped in the saved data, `group diverged --export` exited 0 with a wrong block. With one bit that turned a space of the list into a zero byte,
the node truncated the list at its next start, and the export had 1 of 20 extents. These files are the only copy of the writes that a promotion gave up.

**Cause.** Neither file had a checksum, and nothing said how much of the list had been durable, so damage passed for a torn end. A set whose list or key could not be read was also left out of the node's report, and so of the export.

**Fix.** `V.sums` has a record for each extent, with a checksum of its data and one of itself, and a header with the number of durable records. The header is written after the records are synced.
Reads use only this file, and verify everything. The text list is derived from it, and is written again if it differs, so damage to the list costs nothing. A list with more extents than the header shows that `V.sums` is old, which counts as damage. Data that has been saved is never overwritten.

A set that cannot be opened is left untouched and is still listed, so its export fails. Whatever a resync has to add to it goes to a new set, whose timeline's name ends in `-part-` and a number. The key is stored twice. A node that cannot list the folder does not start.
An export goes on with the other volumes after a failure, and also fails if it received fewer bytes than were listed.

**Test.** `damage_to_any_file_gives_every_extent_or_an_error` and `data_that_comes_again_with_more_keeps_its_checksum` in the `extents` crate, and `a_set_is_still_listed_whichever_file_is_damaged_or_lost` and
`a_set_with_damaged_checksums_is_left_as_it_is_and_continued_in_another` in the daemon.

**Cost.** Each save makes one more sync. A node reads the checksums of its diverged data before it starts to serve. A node's folder has a new format, while an export's is the same. A set's id has the field `part`, in the API and in a node's report.

**What remains.** If both copies of the key are damaged, the node logs that and cannot report the set.

**Review.** An independent review rolled `V.sums` back alone. The node then cut the list down to match it, so an export would have been short with exit 0.
That is fixed, and `an_old_file_of_checksums_is_damage_and_the_list_is_kept` tests it.
Another review only read the continuation in a new part, and found no fault.

## A second copy
**Problem.** Damage was detected, and the data was gone all the same.

**Fix.** A node stores a new set's data and checksums twice, the copy first. A read takes each extent from whichever passes. A copy that cannot be written is removed, so it is never shorter than the original.
Copies go, the largest first, when less than four times their size is free. So they take at most a fifth of the free space, and a resync [needs little more room](H15-diverged-data-fills-disk.md) than it did.

| Option | Why not |
|---|---|
| Always keep both | A resync would need room for each block three times, where it needed two. |
| Parity | It does not cover a lost file. |
| A copy on another node | It would also cover the loss of the disk. It needs a transfer, a placement and a record of where the copy is, and has not been built. With two copies a site, both nodes already save a set. |

**Test.** `with_a_copy_no_damage_to_one_file_loses_anything` and `the_second_copy_stays_only_while_there_is_room`.

**Cost.** A save writes twice the bytes, and makes eight syncs where it made four. No host's request waits for one.

**What remains.** Both copies are on one disk, so export soon. A set that was begun by release 0.3, or whose copy has been dropped, has one.
