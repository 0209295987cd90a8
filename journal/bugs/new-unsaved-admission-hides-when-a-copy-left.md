# An admission that was never saved hides when a copy left

**How it showed.** The simulator found it with `--limits --seed 980017707` at `b0eb315a`, as "P2 a sound disk was called old". No data is lost.

A node left after 4 s. The witness decided to admit it again, but its disk was full, so that configuration was never saved, and the node gave up its seal. A promotion of that node is rightly refused as an older image.
But the refusal is worked out from the unsaved configuration, so it lacks the time at which the node left.

**Fix.** The joiner's report still has the configuration before the admission, which says when it left and with what. The witness judges its image by that, as if it had never been admitted, but always as an older image.
Judging by the last saved configuration was the other option. It would have called a joiner that kept its seal old, although that has every write.

**Test.** `a_joiner_that_has_given_up_its_seal_is_as_old_as_when_it_left`. With only this fix the seed has the same events up to the refusal, which then names the time, and it passes.

**Open.** Once the joiner has heard that the admission is active, no configuration has the time any more. Keeping it would add a field to the node's stored state and to its report, for a time that `events` gives.
