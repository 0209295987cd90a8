#!/usr/bin/env python3
"""A group prefers site a, its only host writes at site b, and the link is cut. The host cannot write, and a switchover
does not help. CONTROL=1 has the group prefer site b."""

from harness import main
from labs import SmallLab
from staging import CONTROL, put


def stage():
    lab = SmallLab()
    lab.make(prefer="b" if CONTROL else "a")
    lab.ts("wait", "witness")
    assert put(lab, "b", "before")
    lab.split()
    print(lab.attempt("group", "switchover", "g", "--site", "b")[1])
    can_write = put(lab, "b", "after", t=5)
    return not can_write, f"the only host can write during the cut: {can_write}"


main(stage)
