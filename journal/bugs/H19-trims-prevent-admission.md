# H19: hosts that kept trimming kept their group on one site

**How it showed.** Eight hosts trimmed 8 MiB at a time without pause. Ninety seconds after a cut had healed the group was still on one site, and it was in sync a second after they stopped.

**Cause.** The test of convergence counted trimmed ranges by their size, although only their addresses are sent. So any trim of more than 4 MiB withdrew the offer to the witness.

**Fix.** That test now counts zeros by what they cost to send, which is 16 bytes for each range. Up to 64 ranges are counted exactly, and otherwise each block is taken for a range.

**Test.** `hosts_that_keep_trimming_do_not_keep_their_group_on_one_site`.

**Cost.** None. A freeze may begin with a few chunks of zeros left to send.

**Review.** An independent review read the fix and reran the reproduction, and found nothing.
