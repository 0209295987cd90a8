# E2: a schedule left the absent site with no snapshot

**Found by** independent tests of snapshots under faults, and of the operator's procedures.

**How it showed.** A split outlasted `--every` times `--keep`, and the survivor was lost. The promotion gave up the new snapshots, and carried out the deletions of all the old ones.

**Cause.** The schedule counted snapshots that only one site had. A deletion is in the catalog, so it outlives a promotion, and the snapshots that made it safe do not.

**Fix.** The catalog records when both sites have a snapshot, so that a new manager knows it without hearing the absent site. A schedule never deletes its newest such snapshot.

**Test.** `a_schedule_prunes_during_a_split_but_leaves_the_absent_site_a_snapshot`.

**Cost.** During a split each schedule keeps one more snapshot. It still gives way if the survivor has no space free.

**A step back.** An independent test of upgrades took the manager back to 0.4.0 during the cut. That has this bug, and erased the snapshot that had been kept. It is open: only the nodes could refuse, and they may go back too.
