# An unreadable block of zeros was lost to one read and not to the next

**How it showed.** In seed 11194764 of the simulator's `decay`, on `0949e7ec`. The only member sent a block to a joiner as lost, and served it to a host 11 ms later. The joiner was admitted without it.

**Cause.** A host had written the block as zeros, and it lay on a bad sector. A read that [shares its wait](new-a-wait-for-each-bad-sector.md) fills a bad block with zeros and lets the checksum decide, so it returned this block, correctly.
The resync's read had also met a passing error in the index page. It thus reached the block only in its second run, where a bad block counted as lost whatever its checksum.

**Fix.** The checksum decides in both runs. A block that really does become readable during a resync needed no change: the joiner records what it was sent as lost, fetches it after its admission, and is not in sync until it has asked.

**Test.** `an_unreadable_block_of_zeros_reads_the_same_whatever_else_fails_in_passing` fails without the fix. `a_joiner_fetches_a_block_that_its_source_can_read_again_after_it_was_sent_as_lost` stages the other case. The seed passes on `47284706` with the fix.

**Cost.** None.

**What remains.** Nothing that is known.

**Review.** An independent review read this, saw the first test fail without the fix, and ran 1,200 fresh seeds of `decay`. It found no fault, and did not replay the seed.
