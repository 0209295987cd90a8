# R107: a writer without a seat is never kept out

**Found by.** A review of the known issues, staged with QEMU.

**How it showed.** A process that had opened a shared volume by its plain name lost a split, and then overwrote the winner's write.

**Cause.** Only a seat's occupants were judged, and a plain name has no seat.

**Fix.** The muster calls gateways, and not seats. A grant that no seat lists is out if it is older than a loss which its gateway has missed. `volume resume` without a seat lets those write again.

**What remains.** A seatless process that is frozen and started anew elsewhere is not fenced by its successor. The log sees two processes of one volume, one of which was quiet for a while, and that is also what two sound members look like. To fence the older would fence a cluster's member whenever another starts while its gateway restarts. A seat's name is what says that two processes are one member.

**Test.** `a_writer_without_a_seat_stays_out_until_the_whole_volume_is_resumed` on real processes, and the seatless half of each test in `log/fence/tests/musters.rs`.

**Cost.** The fix brought a regression, which an independent review found. A gateway that is off the roll is not called, so a node's death fences its members although they have kept their path.
- One way is mended. A gateway that joined the roll after an old loss was struck off by another's first write, with its newer grants. It is now enrolled anew, as `a_member_that_opens_after_an_old_loss_is_called_at_the_next` checks. That does not help if nobody writes or claims the volume between the two losses.
- Three stay open, for a gateway through which nothing has opened or written the volume since `upgrade finalize`, `volume set --access shared` or `volume resume V`. The first and the last have `known_issue_` tests.

To mend them all, the nodes would call every gateway that watches the shard, and an answer would enrol it. The roll would then have to store what an unlisted gateway had missed before that loss.
