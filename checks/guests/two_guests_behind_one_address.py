#!/usr/bin/env python3
"""Two guests without certificates use a volume through one gateway, from one address. The second takes over, and the first writes on."""

from guests import FIRST, NEW, OLD, Guest, Lab, block, run, until


def stage():
    lab = Lab()
    lab.make()
    old = Guest(lab, "a")
    assert old.write(FIRST)
    new = Guest(lab, "a", replaces=True)
    assert new.write(NEW)
    has_landed = bool(until(lambda: old.write(OLD), 30, 1)) or block(lab, "b") != NEW
    status = " ".join(lab.ts("status", check=False).stdout.split())
    is_told = "A writer of v has been fenced" in status and "--access shared" in status
    return has_landed or not is_told or not new.write(NEW), f"the replaced guest wrote: {has_landed}; status tells of it: {is_told}"


run(stage)
