# New: a slow disk was credited for the lulls that it caused

**How it showed.** In seed 140183521 of the simulator's `slowness` at `7fd818fd`, a disk whose operations took up to 3 s was removed after 10.2 s.

**Cause.** Its deficit needed 9.5 s to reach 4 s. Twice, for 1.9 s and 1.2 s, no record was awaited, because the hosts were held up by that same disk. That counted as rest, and paid 1.5 s back.

**Fix.** After a late sync, a pause pays nothing back until it has lasted as long as that sync. A quick sync ends this at once.
Skipping the witness's short wait for the slow copy would have gained 0.7 s, but left the cause.

**Test.** `the_lulls_that_a_slow_disk_causes_do_not_put_off_its_failure`. In the seed the disk is now removed after 8.75 s.

**Cost.** A disk whose every sync is far too late now fails unless it is idle for three quarters of the time. Two thirds were enough.
