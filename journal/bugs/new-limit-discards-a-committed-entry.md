# A tail limit discarded a committed entry

**How it showed.** In a history that an independent review staged. The members had [set a removal aside](H5-witness-dies-during-a-change.md). The witness returned and made it active, and one more entry committed before they heard of that.
The removed copy lost power before its record of that commit was durable, and then discarded the entry. The other members still had it.

**Cause.** The witness takes a [tail limit](L13-late-write-is-promoted.md) from the end of a member's log, because a member that has accepted a proposal commits nothing. One that has set the proposal aside does commit.

**Fix.** A member reports that end only while the proposal keeps it from committing. It can then commit again only in a later view, so a copy that has an entry of a later view ignores the limit.

**Test.** `a_removed_member_discards_nothing_that_committed_while_its_removal_was_set_aside` and `a_limit_spares_a_tail_that_a_later_view_has_added_to`.

**Cost.** The witness has no limit for such a copy at first. The members give it one when they meet it.

**A second way.** The later view could adopt an entry that only the removed copy had, and commit it without adding one. The copy then discarded that entry in the same way.
The cause of both is that the witness took an acceptance for the end of a log, although the members might yet set the proposal aside. A member now reports its log's end only for a proposal that cannot be set aside.
The test is `no_limit_discards_an_entry_that_a_later_view_has_only_adopted`.

**What remains.** A copy that is removed while its site keeps another has no limit until it meets a member, or until a site leaves. If it is promoted before that, which takes `--accept-older-image`, it can keep [a late write](L13-late-write-is-promoted.md).
`known_issue_a_copy_that_left_before_its_sibling_is_promoted_without_a_tail_limit` shows the missing limit. This case is not impossible to fix, and no fix has been tried.
The members could send the witness their limits once they have opened a view under the new configuration, as a survivor does.

**Review.** An independent review found the second way. Another read its fix, saw its test fail without it, and ran 600 fresh seeds of `stopped-clocks`, of which none failed.
It added the test of what remains. The copy in that history did discard its entry before the second fix, so that fix has widened L13.
