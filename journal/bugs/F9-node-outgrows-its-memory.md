# F9: A node outgrows the 1.5 GiB that the manual allows

**Found by.** An independent test of the settings.

**How it showed.** Under reads and writes of mixed sizes, with no fault, a node took 1.0 GiB with one lane, 1.7 with four and 3.5 with 16. The last two were still rising.

**Cause, as read.** The bounds on buffers, such as `UNRECORDED_MAX` and `READ_AHEAD_MAX`, apply to each lane, and a node's allocator never gives memory back. It was not profiled.

**Open.** With 16 lanes, one run each of 16 to 26 s on a busy machine took 1.9 GiB as it is, 1.9 with a journal of 64 MiB, 1.9 with the allocator's huge pages off, 2.4 with no full pages retained, and 1.5 with writes alone.
So neither the journal nor those settings mend it. The allocator's pages for each thread and size are the next suspect. No change of the code has been tried.

**Test.** `node_outgrows_its_memory` in `checks/known-issues`, expected to fail. It has a journal of 64 MiB, and lowers the allowance by what that saves, to 976 MiB.
