#!/usr/bin/env python3
"""Two groups on different source nodes rewrite their data during a cut. The returning node has room to stage either,
but each fills some of its lanes, and neither ends. CONTROL=1 gives the nodes one lane."""

from harness import main, until
from labs import SmallLab, names
from staging import CONTROL


def stage():
    lab = SmallLab("--bandwidth", "200Mbit", lanes=1 if CONTROL else 4)
    lab.create({"g": names("g", 4)})
    lab.lab("add-node", "--site", "a")
    assert until(lambda: "nodes a 2/2" in lab.attempt("status")[1])
    lab.create({"h": names("h", 4)})
    assert lab.holders("a", "g") != lab.holders("a", "h"), "the groups have the same source"

    def rewrite():
        for volume in names("g", 4) + names("h", 4):
            lab.fill(volume, 12)

    rewrite()
    lab.lab("disk-fault", "b-node-0", "small")
    lab.sync()
    lab.split()
    rewrite()
    lab.lab("heal")
    return not lab.sync("25s", check=False), f"{lab.progress('g')}; {lab.progress('h')}"


main(stage)
