# New: a copy was admitted again on a report from before its removal

**How it showed.** An independent tester of the core found that seed 93000175 of `slowness` failed with "P6 too many changes of members". A copy was removed because a path to it dropped large messages.
It was admitted again 52 ms later, and removed once more after 0.7 s, during which its shard could not commit.

**Cause.** The witness admits no copy that reports a member with which it cannot work. But it judged that by the copy's last report, which was from before the removal. The copy's next report named the member, and arrived 2 ms after the proposal.

**Fix.** The witness seals a joiner only on a report that was made under the active configuration.

**Test.** `a_copy_is_not_admitted_again_on_a_report_from_before_its_removal` fails without the fix. The seed passes, as do 6,000 fresh ones of `slowness`.

**Cost.** An admission waits for the joiner's first report under the configuration, which is one trip to the witness.
