#!/usr/bin/env python3
"""A volume of 8 MiB with eight clones is purged, and a copy is rebuilt. It takes several times the space of the other.
CONTROL=1 keeps the volume."""

from pathlib import Path

from harness import M, main
from labs import SmallLab, names
from staging import CONTROL


def stored_mebibytes(lab, node):
    return sum(path.stat().st_blocks for path in Path(lab.proc(node)["dir"]).rglob("data*")) * 512 // M


def stage():
    lab = SmallLab(journal="8MiB")
    lab.create({"g": ["v"]}, size=8 * M)
    lab.fill("v", 8)
    lab.ts("snapshot", "create", "s", "--group", "g")
    for clone in names("c", 8):
        lab.ts("volume", "clone", "v@s", clone)
    if not CONTROL:
        lab.ts("volume", "delete", "v", "--force", "--purge")
    for step in "stop", "wipe", "start":
        lab.lab(step, "b-node-0")
    lab.sync()
    source, rebuilt = (stored_mebibytes(lab, node) for node in ("a-node-0", "b-node-0"))
    return rebuilt > source + 32, f"the source stores {source} MiB, and the rebuilt copy {rebuilt}"


main(stage)
