#!/usr/bin/env python3
"""L8. Two hosts without certificates use an exclusive volume through one gateway, from one address.
The second takes over, and the first writes on. CONTROL=1 puts the second behind another gateway."""
from hosts import *

def stage():
    lab = Lab(); lab.make(); lab.ts("volume", "set", "v", "--access", "exclusive")
    old = lab.nbd("a"); assert old.write(0, FIRST) == 0
    new = lab.nbd("b" if control() else "a"); assert new.write(0, NEW) == 0
    has_landed = bool(until(lambda: old.write(0, OLD) == 0, 30, 1))
    return has_landed, "the replaced host's write was %s" % ("acknowledged" if has_landed else "refused")
main(stage)
