# A gateway dropped saved points in silence if their file was damaged or had the older layout

**How it showed.** An independent tester of the gateway's saved points upgraded a lab from 721f0590 to c807b83c, and took both nodes back meanwhile. A read through the gateway that had acknowledged the writes returned old data. Nothing was logged.

**Cause.** b81f69ee changed the layout of `acknowledged-1`, and kept its name. The old bytes passed for damaged slots, and those were taken as free without a warning. No version with the older layout was released.

**Fix.** A gateway reads the older layout too, and its first save writes all those points in the new one. It logs how many slots are neither empty nor valid.

**Test.** `a_file_in_the_first_layout_keeps_its_points` and `a_slot_that_is_neither_empty_nor_valid_counts_as_damaged`.
The nodes' folders have changed since 721f0590, so the tester's case was run again with only the gateway on that build. It read old data without the fix, and the read was refused with it.

**Cost.** The file's layout changed in b81f69ee. A build from before it ignores the new file, with a warning.

**What remains.** The file is converted in place, so a crash during that one save can lose points. A damaged slot's point is lost, as in [L12](L12-survivor-loses-newest-writes.md). A slot that has been zeroed looks free, and is not logged.
