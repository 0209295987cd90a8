# V16: Reads of a snapshot pass every limit

**Found by.** An independent test of the settings.

**How it showed.** A volume and its group were both limited to 1 MiB/s, and a host read its snapshot at over 100 MiB/s.

**Cause.** The daemon's `gateway/backend/handle.rs` replaces the volume's id with that of its image, and no limit is kept under that id.

**Fix.** Admission knows the volume of each image that is open, and charges that volume and its group.

**Test.** `a_read_of_a_snapshot_waits_for_the_limit_of_its_volume`.

**Cost.** A backup of a limited volume is no faster than the limit, and shares it with a guest at the same gateway.

It also made [a backup crawl](new-backup-crawls-under-a-limit.md) beside busy hosts.
