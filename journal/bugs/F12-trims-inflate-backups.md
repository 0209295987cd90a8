# Trimming empty space cost each backup point 2 GiB for each TiB

**How it showed.** An independent test of backups trimmed space that was never written, as `fstrim` does.

**Cause.** An increment had an entry for every cluster of zeros.

**Fix.** It has one only where the last point's snapshot has data.

**Test.** `a_trim_costs_a_point_nothing_where_there_was_no_data`.

**Cost.** An update also asks that snapshot for its holes, where it has found zeros.
