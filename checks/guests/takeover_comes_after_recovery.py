#!/usr/bin/env python3
"""A guest freezes, and is started at the other site. The new one reads the end of its journal. The old one wakes and commits a
record there, and the new one writes its own in the same place. Exactly one of the two may be acknowledged, and must be kept."""

from guests import FIRST, NEW, OLD, Guest, Lab, run


def stage():
    lab = Lab()
    lab.make()
    old = Guest(lab, "a")
    assert old.write(FIRST)
    new = Guest(lab, "b")
    assert new.reads(4096, bytes(1))
    answers = old.write_at(4096, OLD), new.write_at(4096, NEW)
    is_right = answers in ((True, False), (False, True)) and lab.nbd("b").read(4096, 4096) == (OLD if answers[0] else NEW)
    return not is_right, f"the commits of the old guest and of the new one were acknowledged: {answers}"


run(stage)
