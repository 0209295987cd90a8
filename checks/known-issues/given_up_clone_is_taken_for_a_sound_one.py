#!/usr/bin/env python3
"""A promotion gives up a clone. A clone of it from a later snapshot is not refused, and leaves a volume that is never
served. CONTROL=1 makes the first clone before the cut, so that it is kept."""

from harness import BIN, main, until
from labs import Background, SmallLab
from staging import CONTROL, get


def stage():
    lab = SmallLab()
    lab.create({"g": ["v"]})
    if not CONTROL:
        lab.split()
    lab.ts("snapshot", "create", "s", "--group", "g")
    lab.ts("volume", "clone", "v@s", "c")
    if CONTROL:
        lab.split()
    lab.lose_survivor_and_promote()
    lab.lab("start", "a")
    lab.sync()
    lab.ts("snapshot", "create", "t", "--group", "g")
    Background(BIN, "--lab", lab.dir, "volume", "clone", "c@t", "d")
    is_dead = bool(until(lambda: "d" in lab.volumes(), 5)) and not get(lab, "b", v="d", t=8)
    return is_dead, f"a clone of the clone is listed, and not served: {is_dead}"


main(stage)
