# Deallocations starved writes, and took the gateway's memory

**Found by** an independent test of NVMe.

**How it showed.** With two paths in use, deallocations of 256 ranges kept writes to other sectors from landing for 30 s. Two megabytes of huge ones took up to 2 GiB in the gateway.

**Cause.** One command became up to 8,192 entries, and was admitted as one request. Those overran the list of 512 writes by which the log finds late ones, so every other write counted as late.

**Fix.** The target offers one range of at most 64 GiB, which is one entry and is admitted as such. It joins ranges that touch, and refuses any other list whole. The list of ranges is gone from the gateway. To log a list as one entry would have changed every place that takes a write for one extent.
That alone was not enough. With 120 deallocations of one range in flight, over 512 still overtook a large write, and one took 11.6 s and 49 tries. So from version 21 the list is limited only by its age, of 8,192 entries or more.
The independent review's script of that load had writes take up to 19.4 s without this. With it, the longest of three runs took 1.2 s and two tries.

**Test.** `a_deallocation_is_one_bounded_range_or_is_refused_whole`, and `a_write_is_late_only_for_its_own_sectors_although_thousands_have_overtaken_it`.

**Cost.** `fstrim` sends a command for each range. Linux before 5.13 does not read the limit, so a discard that it has merged from several ranges fails.
