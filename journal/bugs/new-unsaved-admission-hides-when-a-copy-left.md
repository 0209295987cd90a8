# An admission that was never saved hides when a copy left

**Open.** The simulator found it with `--limits --seed 980017707` at `b0eb315a`, as "P2 a sound disk was called old". No data is lost.

A node left after 4 s. The witness decided to admit it again, but its disk was full, so that configuration was never saved, and the node gave up its seal. A promotion of that node is rightly refused as an older image.
But the refusal is worked out from the unsaved configuration, so it lacks the time at which the node left. No remedy has been tried.
