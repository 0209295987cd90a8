# A tail limit discarded a committed entry

**How it showed.** In a history that an independent review staged. The members had [set a removal aside](H5-witness-dies-during-a-change.md). The witness returned and made it active, and one more entry committed before they heard of that.
The removed copy lost power before its record of that commit was durable, and then discarded the entry. The other members still had it.

**Cause.** The witness takes a [tail limit](L13-late-write-is-promoted.md) from the end of a member's log, because a member that has accepted a proposal commits nothing. One that has set the proposal aside does commit.

**Fix.** A member reports that end only while the proposal keeps it from committing. It can then commit again only in a later view, so a copy that has an entry of a later view ignores the limit.

**Test.** `a_removed_member_discards_nothing_that_committed_while_its_removal_was_set_aside` and `a_limit_spares_a_tail_that_a_later_view_has_added_to`.

**Cost.** None.

**A second way.** The later view could adopt an entry that only the removed copy had, and commit it without adding one. The copy then discarded that entry in the same way.
The cause of both is that the witness took an acceptance for the end of a log, although the members might yet set the proposal aside. The test is `no_limit_discards_an_entry_that_a_later_view_has_only_adopted`.

We first took no limit from such an acceptance. That left a copy which is removed while its site keeps another with no limit, so its promotion could keep [a late write](L13-late-write-is-promoted.md).
The witness now takes the limit from every acceptance, but gives it to such a copy only when it promotes it. That takes `--accept-older-image`, which gives up the writes from after the removal was proposed, and nothing beyond the limit was acknowledged before that.
The members also send every witness their own limits once they have established a view, and those replace it.
The tests are `a_copy_that_left_before_its_sibling_has_a_limit_before_the_members_open_a_view` and `the_members_give_that_limit_to_a_witness_that_has_lost_its_disk`. There is a new message, so the wire's version is 15.

**What remains.** The members may set the removal aside, write on with that copy, and only then leave it behind. If no witness hears their limits after that, the copy has none, as under [L13](L13-late-write-is-promoted.md).

**Review.** An independent review found the second way. Another read its fix, saw its test fail without it, and ran 600 fresh seeds of `stopped-clocks`, of which none failed.
It found that taking no limit had widened L13. A third read the remedy for that, and the limits that the manager keeps, against old catalogs, readmissions and promotions. It found no way to discard an acknowledged write that the promotion does not give up.
