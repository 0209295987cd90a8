# Brief omissions part a disk's lanes

**It is open.** `twinsite-sim --lanes 4 --seed 964000539` fails on `f1238eb9` with "P4 a disk's lanes were parted". The rules of membership had not changed since `e71920af`.

**What happens.** The witness is down, and all four nodes of a set fail in turn. Three return at one instant. Each lane's sequencer tries views that omit whoever is last to connect, and the lanes differ in that.
The witness hears that n0, n4 and n5 have each been omitted somewhere, and takes an omitted member for one that has lost writes. One whole disk is no quorum, so it keeps parts of n0 and n4.
Within 100 ms those two were back in their views, with every write. Each shard kept a current copy at both sites.

**A remedy, not tried.** Before it parts lanes for omissions alone, the witness could ask for a second health check, and count only the members that both omit.
