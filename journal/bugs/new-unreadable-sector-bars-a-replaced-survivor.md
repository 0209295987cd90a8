# New: one unreadable sector bars a replaced survivor from its group

**How it showed.** An independent tester of [the reports of unsaved sectors](new-kept-sectors-are-in-no-report.md) had a former survivor replaced before it returned. It then could not read one block of its diverged data.
Nothing reported that, and `group diverged --give-up-unsaved` succeeded and did nothing. When the replacement died, the group stayed on one site although that node was up. Nothing is lost, and the diverged data is not called complete.

**Cause.** A former copy's export skips what it cannot read, and tries again before the copy is dropped. The report and the order cover only the sectors that a resync keeps.

**Fix.** None has been tried. The node could report the skipped sectors too, and let the order waive them.

**Test.** `unreadable_sector_bars_a_replaced_survivor`, which is expected to fail.
