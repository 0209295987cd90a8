#!/usr/bin/env python3
"""A group has 58 snapshots beside two schedules that keep 2. In a cut each keeps one more, and both stop at 64.
CONTROL=1 leaves out the cut."""

import time

from harness import main, until
from labs import SmallLab, names
from staging import CONTROL


def stage():
    lab = SmallLab()
    lab.make(size="1MiB")
    for name in names("s", 58):
        lab.ts("snapshot", "create", name, "--group", "g")
    for name in "xy":
        lab.ts("snapshot", "schedule", "set", name, "--group", "g", "--every", "1s", "--keep", 2)
    assert until(lambda: len(lab.snapshots()) >= 62)
    if not CONTROL:
        lab.split()
    time.sleep(8)
    before = set(lab.snapshots())
    goes_on = until(lambda: set(lab.snapshots()) - before, 6)
    return not goes_on, f"with {len(before)} snapshots, the schedules go on: {bool(goes_on)}"


main(stage)
