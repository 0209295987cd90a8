#!/usr/bin/env python3
"""Under a resync cap of 12 MiB/s, the drain of a node whose one volume takes 2 MiB/s never ends.
CONTROL=1 sets no cap."""

from harness import M, main, until
from labs import SmallLab
from loads import write_steadily
from staging import CONTROL


def stage():
    lab = SmallLab("--nodes-per-site", 3, lanes=4)
    lab.make()
    lab.fill("v", 16)
    if not CONTROL:
        lab.ts("resync", "cap", "12MiB/s")
    write_steadily(lab.nbd("a"), 2 * M)
    (node,) = lab.holders("a")
    lab.ts("node", "drain", node)
    return not until(lambda: node not in lab.holders("a"), 30, 1), lab.progress()


main(stage)
