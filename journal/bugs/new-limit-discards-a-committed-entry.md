# A tail limit discarded a committed entry

**How it showed.** In a history that an independent review staged. The members had [set a removal aside](H5-witness-dies-during-a-change.md). The witness returned and made it active, and one more entry committed before they heard of that.
The removed copy lost power before its record of that commit was durable, and then discarded the entry. The other members still had it.

**Cause.** The witness takes a [tail limit](L13-late-write-is-promoted.md) from the end of a member's log, because a member that has accepted a proposal commits nothing. One that has set the proposal aside does commit.

**Fix.** A member reports that end only while the proposal keeps it from committing. It can then commit again only in a later view, so a copy that has an entry of a later view ignores the limit.

**Test.** `a_removed_member_discards_nothing_that_committed_while_its_removal_was_set_aside` and `a_limit_spares_a_tail_that_a_later_view_has_added_to`.

**Cost.** The witness has no limit for such a copy at first. The members give it one when they meet it.

**What remains.** The later view may adopt an entry that only the removed copy had, and commit it without adding one. If that copy then loses power, and hears the witness's limit before any member's, it discards the entry.
The members at both sites keep it, so it is lost only if they all are, and the removed copy is promoted. `known_issue_a_limit_discards_an_entry_that_a_later_view_has_only_adopted` shows it.

No fix has been tried. To spare every copy that has entered a later view might keep late writes, since that view may have come to nothing. Such a view could instead commit what it has adopted only together with an entry of its own, as in Raft.

**Review.** An independent review staged the case that remains.
