# New: one unreadable sector bars a replaced survivor from its group

**How it showed.** An independent tester of [the reports of unsaved sectors](new-kept-sectors-are-in-no-report.md) had a former survivor replaced before it returned. It then could not read one block of its diverged data.
Nothing reported that, and `group diverged --give-up-unsaved` succeeded and did nothing. When the replacement died, the group stayed on one site although that node was up. Nothing is lost, and the diverged data is not called complete.

**Cause.** A former copy's export skips what it cannot read, and tries again before the copy is dropped. The report and the order cover only the sectors that a resync keeps.

**Fix.** A former copy reports the bytes that its last finished export skipped, with those that it keeps. So `status`, the listing and `node check` name the node, and the order covers those bytes.
On the order the copy repeats the export at once, and saves what it can read by then. It is dropped if it has skipped no more than it had reported. The same holds for a drained copy that cannot read sectors which the members have lost.

The store could have kept those sectors, as for a resync. But it keeps at most 1 GiB, and one unreadable part of the index can span more.

**Test.** `a_replaced_survivor_reports_what_it_cannot_read_until_the_operator_gives_that_up` and the two tests after it, in `lost_sectors`. They replace the script `unreadable_sector_bars_a_replaced_survivor`, which now passes on real processes.

**Cost.** A former survivor's last try reads its whole image. If that takes longer than the command waits, the command says that the node may have had the order, and the node goes on.

**What remains.** A node that restarts during the last try needs the order again. The skipped bytes are reported only once an export has finished, and until then the diverged data is incomplete as before.
