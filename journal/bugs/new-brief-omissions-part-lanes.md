# Brief omissions part a disk's lanes

`twinsite-sim --lanes 4 --seed 964000539` failed on `f1238eb9` with "P4 a disk's lanes were parted". The rules of membership had not changed since `e71920af`.

**What happened.** The witness is down, and all four nodes of a set fail in turn. Three return at one instant. Each lane's sequencer tries views that omit whoever is last to connect, and the lanes differ in that.
The witness hears that n0, n4 and n5 have each been omitted somewhere, and takes an omitted member for one that has lost writes. One whole disk is no quorum, so it keeps parts of n0 and n4.
Within 100 ms those two were back in their views, with every write. Each shard kept a current copy at both sites.

**The fix.** A choice that keeps a disk without a lane which does not know itself to be out of date now waits for the health check's short timeout, 0.7 s. Reports follow every change, so
an omission that has ended by then no longer counts. One that lasts still parts the lanes, as it must. `brief_omissions_do_not_part_the_lanes_of_a_disk` fails without the wait.

A second health check was not built. It can end within milliseconds of the first, so it would count the same omissions.
