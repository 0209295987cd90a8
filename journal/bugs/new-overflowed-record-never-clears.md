# A record of lost sectors that had overflowed stayed so after every block had been written again

**How it showed.** In an independent review, 4,097 separate blocks were lost at both sites and then written again. Both copies went on reporting 4,096 lost blocks, even after `group verify`.
So `status` went on advising a restore, and a replaced copy would have saved its whole image.

**Cause.** Only the pass that follows damage or an admission made [the record](new-lost-sectors-not-asked-again.md) anew.

**Fix.** When any pass ends without finding a lost block, a copy whose record has overflowed asks for such a pass.

**Test.** `a_verification_ends_the_count_of_lost_blocks_that_were_too_many_to_list`.

**Cost.** One more pass at full speed, during which the group is `degraded`.

**Review.** An independent review read the fix and the code around it, and found no fault.
