# Trims after a snapshot make a volume look empty

**Found by** [the upgrade under guests](../checks-of-0.5.md). 0.4.1 has it too.

**How it showed.** `volume list` gave 0 B as the `USED` of a volume whose guest kept 40 files in an ext4 mounted with `discard`.
To repeat it, write 16 MiB and take a snapshot. Then trim the first 4 MiB, and 100 separate blocks beyond 8 MiB. The volume holds 11.6 MiB and is shown with 0 B.
The snapshot holds 4.4 MiB and is shown with 27.3 MiB, and so is the site in `capacity`. The data is not affected.

**Cause.** `Usage::hidden_by` looked at 16 of a layer's trims, and scaled what they hide by the number of trims. One large trim in that sample was thus counted many times.
The node subtracts the result from the volume's bytes.

**Fix.** Since `b48c2be0` a trim stands only for others of about its length.

**Test.** `one_long_trim_does_not_stand_for_many_short_ones`.
