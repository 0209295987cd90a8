# Sectors that no member could read were not repaired when a copy that had them returned

**How it showed.** In seed 8416001526 of `--scenario bad-files`, a lone member had lost some sectors, and passed the loss on to the copy that it rebuilt. A copy that had been absent
then returned with the good sectors. Nothing asked it for them until a read or the scrub came by, which can take two weeks, and draining that node meanwhile would have lost them.

**Cause.** A repair that found no good copy left no record.

**Fix.** Each copy keeps a durable record of the sectors that it lacks (`node/lacking.rs`). They come from failed repairs, from lost pieces in a resync, and from reads made for another member's repair.
After every admission the copy asks the members for them again, and is [not whole](L1-copy-lacks-blocks.md) until it has. The record holds 4,096 runs of any length.
If there are more, an admission starts a pass of the scrub at full speed instead. Marking the sectors dirty for the absent copy would have sent them to it as lost, and so destroyed the last good ones.

**Test.** `sectors_that_no_member_could_read_are_repaired_when_a_copy_that_has_them_returns`.

**Cost.** While a shard has lost sectors, each admission costs one fetch for every 256 KiB of them. The journal and the checkpoint have changed.

**Review.** An independent review ran 12,000 fresh seeds each of `decay` and `bad-files`, and none failed. It found that [a record that had overflowed did not clear](new-overflowed-record-never-clears.md).
