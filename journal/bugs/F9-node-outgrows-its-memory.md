# F9: A node outgrows the 1.5 GiB that the manual allows

**Found by.** An independent test of the settings.

**How it showed.** Under reads and writes of mixed sizes, with no fault, a node took 1.0 GiB with one lane, 1.7 with four and 3.5 with 16. The last two were still rising.

**Cause.** A counting allocator showed about 100 MiB in use while 2.3 GiB were resident, so the lanes' bounds on buffers were a wrong guess. mimalloc gives each thread pages of 512 KiB or 4 MiB for each class of size, and 16 lanes have over 250 threads. Memory rose as each met more sizes.

**Fix.** A node takes objects above 40 KiB, and its readers' above 10 KiB, from the system's allocator, with four arenas (`memory/shared_heap.rs`). The payloads of writes stay with mimalloc, or each heap could keep a journal's worth.

One run each, with 16 lanes and a journal of 64 MiB, on a busy machine:

| From the system's allocator | MiB after 20 s |
|---|---|
| Nothing | 2,211 |
| Nothing, and no huge pages | 1,818 |
| Above 64 KiB | 1,181 |
| Above 10 KiB, with eight arenas | 767 |
| The fix | 671, and 740 after 60 s |

With the default journal and hosts at both sites it took 723 MiB after 60 s. Both still rose by about 20 MiB in the last 30 s.

**Cost.** Each allocation compares its size, and large buffers take a lock and are not touched ahead of need. That [does not show](../what-the-fixes-of-0.4-cost.md#the-shared-heap-by-itself) in `peak`.

**Test.** `node_outgrows_its_memory` in `checks/known-issues`, which must pass. It has a journal of 64 MiB, and lowers the allowance by what that saves, to 976 MiB.

**Review.** An independent review saw that the probe which warms a node's memory had moved to the shared heap, so that it warmed nothing. It probes the allocator's own heap again.
With that the original script finds nothing, but `node_outgrows_its_memory` once took 991 MiB where 976 are allowed. So the issue stays listed.
