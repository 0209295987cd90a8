# A resync that seemed not to fit for a moment lost its room

**How it showed.** In seed 3 of `every_group_that_fits_returns_to_sync`, groups of 11 and 4 MiB had staged 7.9 and 3.4 MiB of a room of 12, and waited for ever. So did a third.

**Cause.** A source tells its need in steps of 256 KiB for each lane, while staging takes room at once. So a tight group can seem not to fit until its sources correct themselves, half a second later.
It lost its grant at once, the next group got what was free, and then neither could end.

**Wrong guess.** Hosts seemed to have made the need grow, but they wrote too little in those two seconds.

**Fix.** A group that has begun holds its room for 2 s after it last fitted.

**Test.** `a_group_that_has_begun_loses_its_room_only_if_it_goes_on_not_fitting`, and that seed.

**What remains.** A group whose need really outgrows the room keeps what it has staged. An earlier failure of that test, after a third group had been admitted, may have had this cause too, but its seed is gone. Both are known issues.

**Since then** [the witness gives the turns](../one-turn-for-each-group.md), and the code and the known issues above have changed with that.
