#!/usr/bin/env python3
"""The catalog forgets a snapshot and a volume that was created after it. A clone of that volume from the `found-`
snapshot is not refused, and is never served. CONTROL=1 creates the volume before the snapshot."""

from harness import BIN, main, until
from labs import Background, SmallLab
from staging import CONTROL, get


def stage():
    lab = SmallLab("--catalog", "embedded")
    lab.make()
    steps = [("snapshot", "create", "s"), ("volume", "create", "w", "--size", "1MiB")]
    for step in reversed(steps) if CONTROL else steps:
        lab.ts(*step, "--group", "g")
    lab.lose_catalog()
    lab.lab("start", "manager-0")
    assert until(lambda: lab.attempt("catalog", "adopt")[0] and "w" in lab.volumes(), 10, 0.5)
    lab.sync()
    (found,) = until(lab.snapshots, 10)
    Background(BIN, "--lab", lab.dir, "volume", "clone", f"w@{found}", "c")
    is_dead = bool(until(lambda: "c" in lab.volumes(), 5)) and not get(lab, "a", v="c", t=8)
    return is_dead, f"the clone from {found} is listed, and not served: {is_dead}"


main(stage)
