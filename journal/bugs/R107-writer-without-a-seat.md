# R107: a writer without a seat is never kept out

**Found by.** A review of the known issues, staged with QEMU.

**How it showed.** A process that had opened a shared volume by its plain name lost a split, and then overwrote the winner's write.

**Cause.** Only a seat's occupants were judged, and a plain name has no seat.

**Fix.** The muster calls gateways, and not seats. A grant that no seat lists is out if it is older than a loss which its gateway has missed. `volume resume` without a seat lets those write again.

**What remains.** A seatless process that is frozen and started anew elsewhere is not fenced by its successor. The log sees two processes of one volume, one of which was quiet for a while, and that is also what two sound members look like. To fence the older would fence a cluster's member whenever another starts while its gateway restarts. A seat's name is what says that two processes are one member.

**Test.** `a_writer_without_a_seat_stays_out_until_the_whole_volume_is_resumed` on real processes, and the seatless half of each test in `log/fence/tests/musters.rs`.

**Cost.** A process that opened the volume before version 21, and has not written since, is not called. It stays out if its site is lost and another goes on.
