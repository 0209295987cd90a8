# L104: snapshots gave way although that freed nothing

**Who found it.** An independent test that followed the leads in the journal.

**How it showed.** A schedule with `--gives-way` had ten snapshots, whose blocks a locked one had too. The node filled, all ten were erased, and writes went on failing.

**Cause.** When giving way became a choice of each schedule, the figures that tell what a deletion frees were removed with their tests. The manager then deleted the oldest, and twice as many in each round.

**Fix.** The figures are back, and choose among the snapshots that may give way. Only a node with no space free sends them, after checking them against its index. A run of snapshots goes only if it has blocks that nothing else keeps, and a group whose last round did not free what was expected loses no more. At version 20 the manager has only what each snapshot is the last to hold, so it deletes nothing that is newer than a snapshot that stays.

An independent review found that the oldest snapshots still went for nothing after a rollback. The kept snapshot had replaced their blocks, but the volume had them again. What the volume no longer has now bounds every run, and not only one behind a snapshot that stays. Version 20 lacks that figure, so it keeps this case.

The review also found snapshots between two that stay, which shared some blocks with the earlier one and the rest with the later one. Such snapshots now count as freeing only what they hold beyond all that the earlier ones could explain. That is a lower bound, so they may stay although their deletion would have helped.

**Test.** `snapshots_whose_blocks_a_locked_one_has_too_do_not_give_way`, `snapshots_whose_holes_have_been_written_do_not_give_way` and `only_snapshots_whose_deletion_frees_space_are_offered`. `no_write_fails_while_snapshots_keep_giving_way` again writes 4 MiB a round and wants six snapshots left.

**Cost.** A full node reads up to 4,096 pages of each lane's index for a measurement, and reports three more figures for each snapshot.
