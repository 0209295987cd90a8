# Two starts at once each won a disk

**How it showed.** An independent test of clients found it. In 15 of 15 pairs of starts, each guest had a write acknowledged on one disk and was refused the other.

**Cause.** The hook dropped its grants. Both QEMUs connected after both claims, and got grants that were newer than either.

**Fix.** [The gateway keeps the claims](../claims-at-the-gateway.md). It checks that it still has them all, and otherwise makes them all again.

**Test.** `of_two_starts_at_once_one_has_every_disk_and_the_other_none`.
