#!/usr/bin/env python3
"""L21. A site of a `--resume manual` group is under maintenance, and is cut off while the only member restarts, so that no member sees
the cut. The old guest's retry is then accepted with no `group resume`. CONTROL=1 restarts nothing."""
from staging import *

def stage():
    lab = Lab(); lab.make("--resume", "manual"); lab.ts("wait", "witness")
    old_guest = lab.nbd("b"); assert old_guest.write(0, block("first")) == 0
    lab.term("b-node-0"); assert until(lambda: old_guest.write(0, block("first")) == 0, 15)
    if not CONTROL: kill(lab, "a-node-0")
    lab.lab("cut", "a", "b")
    if not CONTROL: lab.lab("start", "a-node-0")
    time.sleep(3); assert old_guest.write(0, block("old")) != 0, "site b was not shut out"
    assert put(lab, "a", "new")
    lab.lab("heal"); time.sleep(2)
    is_accepted = bool(until(lambda: old_guest.write(0, block("old")) == 0, 10, 1))
    return is_accepted, "the old guest's retry was %s" % ("accepted" if is_accepted else "refused")
main(stage)
