# A resync that hosts kept wholly dirty hardly moved on a full link, and its hosts were not slowed

**How it showed.** In the simulator's races, with eight writes at a time, one group was admitted and its hosts filled the link. The other group then copied 45 kB/s, and after two minutes it had as much left as before.
It would have been found to be outpaced at the end of its pass, which at that rate takes months for a terabyte. Until then the group has one site.

**Cause.** There were two, and neither is new.
- Within a pass, a resync counted as outpaced only if the amount left grew by a quarter. That amount cannot grow once all that the hosts write to is dirty.
- When writes began to wait for a resync, only the chunks that were read from then on were urgent. The older ones could fill the node's window, so that none was read. The resync then stalled for over a second at a time, and each stall raised its ceiling.

**Fix.** A resync also counts as outpaced if 20 s of copying change the amount left by less than a quarter of what was copied. And the chunks that are already queued for a joiner become urgent when writes begin to wait.

**Test.** The race `a_group_that_is_wholly_dirty_ends_on_a_full_link` fails without either part. `writes_that_keep_the_remainder_level_yield_before_the_pass_ends` and its neighbours test the rule.

**Cost.** Hosts that undo a resync's progress for 20 s are now slowed then, and not at the end of the pass. That resync takes its 8 MB/s of a full link sooner.

**What remains.** A shard that yields to a sibling must be found to be outpaced again, which can take 40 s. A resync whose own hosts write little still gets only what a full link has to spare.

**Review.** An independent review found that hosts who wrote faster still were not slowed. If chunks came over a second apart, the rule for growth began afresh with each, and the remainder was not level, so it tripled in a test and nothing noticed.
A resync now also counts as outpaced if the amount left grows in two periods of 20 s in a row. The test is `a_growing_remainder_is_noticed_although_chunks_are_seconds_apart`. That also slows, after 40 s, hosts that make a very large remainder grow by less than a quarter.
A second independent review read that rule and found no fault. Its test fails without it. It only sets the ceiling that the other rules set, so no write waits longer than before, and a gap of 20 s, a comparison or a cap starts its count again.
