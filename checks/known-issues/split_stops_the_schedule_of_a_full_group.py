#!/usr/bin/env python3
"""A group keeps 63 snapshots, two of them by a schedule. In a cut one more is kept for the absent site, and the
schedule stops. CONTROL=1 leaves out the cut."""

from harness import main, until
from labs import SmallLab, names
from staging import CONTROL


def stage():
    lab = SmallLab()
    lab.make(size="1MiB")
    for name in names("s", 61):
        lab.ts("snapshot", "create", name, "--group", "g")
    lab.ts("snapshot", "schedule", "set", "often", "--group", "g", "--every", "1s", "--keep", 2)
    assert until(lambda: len(lab.snapshots()) >= 63)
    if not CONTROL:
        lab.split()

    def misses_six_turns():
        before = set(lab.snapshots())
        return not until(lambda: set(lab.snapshots()) - before, 6)

    has_stopped = until(misses_six_turns, 10)
    return has_stopped, f"with {len(lab.snapshots())} snapshots, the schedule goes on: {not has_stopped}"


main(stage)
