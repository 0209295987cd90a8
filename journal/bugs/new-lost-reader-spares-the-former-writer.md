# New: a takeover with the rank of a lost reader spared the writer that it replaced

**How it showed.** An independent tester of the clients found it on real processes. A reader was killed at site b. The writer at a was restarted cleanly, and had only read since.
Its guest was then started at b and wrote, but nobody was fenced. The QEMU at a wrote by its older connection, and b got `EIO`.

**Cause.** The new connection at b took the rank of the reader's lost session. That was older than the writer's second connection, so the takeover spared it.

**Fix.** A write that changes the volume's writer also fences the former writer's sessions that are older than its own, whatever rank its own has taken.

**Test.** `a_takeover_with_the_rank_of_a_lost_reader_fences_the_former_writers_older_connections`. The simulator's check that no host is fenced without a reason now accepts this reason.

**Cost.** A guest that migrates away and back with no write in between is fenced at its first host, if it has had to reconnect at the second and then writes there before it leaves.

**What remains.** Such a takeover also spared an older connection of a third client that had not written, and was opened after the lost session. It [now fences that](new-change-of-access-hides-the-writer.md) if it was opened after the loss.
One that was opened while the reader was connected is still spared. The log sees the same entries if that is the destination of a migration whose source has reconnected.
That client is not a replaced writer, and its first write is a takeover like any other. The test is `known_issue_a_new_guest_where_a_reader_was_lost_spares_a_connection_from_before_that`.

**The simulator's check.** An independent tester agreed that the old check rejected a correct fence, but found that its first replacement missed the planted bug `RenewLostRank` at `lost-takeovers` seed 2931.
It wrote the present one, which excuses a refusal only if that gateway may have been the writer when the taker's write landed. That catches the seed, and passes 18,000 seeds without a planted bug.
Another independent tester found that it still missed that planted bug at seed 301, which the old check had caught: the refused connection had written before the taker did, and so had fenced it.
That is no longer excused. Of the first 3,000 seeds, the check now fails with the planted bug in the same two as the old one, apart from the seed that the old one failed without it. It passes 15,000 seeds of `lost-takeovers` and 4,000 of `mixed`.
