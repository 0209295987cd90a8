# A gateway dropped saved points in silence if their file was damaged or had the older layout

**How it showed.** An independent tester of the gateway's saved points upgraded a lab from 721f0590 to c807b83c, and took both nodes back meanwhile. A read through the gateway that had acknowledged the writes returned old data. Nothing was logged.

**Cause.** b81f69ee changed the layout of `acknowledged-1`, and kept its name. The old bytes passed for damaged slots, and those were taken as free without a warning. No version with the older layout was released.

**Fix.** A gateway reads the older layout too, and its first save writes all those points in the new one. It logs how many slots are neither empty nor valid.

**Test.** `a_file_in_the_first_layout_keeps_its_points` and `a_slot_that_is_neither_empty_nor_valid_counts_as_damaged`.
The nodes' folders have changed since 721f0590, so the tester's case was run again with only the gateway on that build. It read old data without the fix, and the read was refused with it.

**Cost.** The file's layout changed in b81f69ee. A build from before it ignores the new file, with a warning.

**In 0.4.** A zeroed slot looked free, and was not logged. A free slot now has checksums too, so a zeroed one counts as damaged
(`a_slot_that_has_been_zeroed_counts_as_damaged`). That costs no further write. The reader of the unreleased layout is gone, and with it
the conversion that a crash could tear. The slots of 0.3 are rewritten where they lie (`a_file_of_0_3_keeps_its_points_wherever_its_first_save_is_torn`).

**What remains.** A damaged slot's point is lost, as in [L12](L12-survivor-loses-newest-writes.md). A file of 0.3 with no point at all is all zeros, so it is logged as damaged until its first save.
