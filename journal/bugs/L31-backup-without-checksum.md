# L31: A catalog backup had no checksum

**How it showed.** `catalog restore` accepted all three of these. One flipped bit in a name made the gateways serve one volume's data as another's. One in a group's last known term made the manager ignore
every real configuration, so that `status` hid the writes at risk. An edit that moved a live volume's id among the deleted ones erased the volume.

**Cause.** A restore checked only that the records had a valid form.

**Fix.** A backup carries an XXH3 hash of its records in a canonical form, and a restore refuses a mismatch. A restore also leaves out the record of a deletion if a copy in service reports that volume.
An operator whose only backup is damaged uses [`catalog adopt`](L6-forgotten-groups.md).

**Test.** `a_backup_with_a_flipped_bit_is_refused` flips a bit in every letter and digit of a backup. `a_backup_deletes_no_volume_that_is_in_service` computes the checksum anew after its edit.
The reproduction that flips a bit in the term cannot find it, unmodified, now that a backup's keys are sorted, and so has no result. In an adapted version that finds it, the restore is refused.

**Cost.** The format of a backup is 3, and older ones are refused.

**Review.** An independent review read the checks, reran the reproductions of the flipped name and of the edit, and found nothing.
