#!/usr/bin/env python3
"""A guest fails over from site a to b, and a returns. Later b is lost while the manager is down. The guest must start at a again."""

import time

from guests import FIRST, NEW, OLD, Guest, Lab, block, run


def stage():
    lab = Lab()
    lab.make()
    lab.ts("volume", "set", "v", "--access", "exclusive")
    first = Guest(lab, "a")
    assert first.write(FIRST)
    lab.lab("power-loss", "a")
    first.kill()
    assert block(lab, "b") == FIRST
    second = Guest(lab, "b")
    assert second.write(OLD)
    lab.lab("start", "a")
    lab.sync()
    lab.lab("kill", "manager-0")
    lab.lab("power-loss", "b")
    second.kill()
    time.sleep(3)
    third = Guest(lab, "a")
    assert third.reads(0, OLD)
    answer = third.write(NEW)
    return not answer, f"the restarted guest's write was acknowledged: {answer}"


run(stage)
