#!/usr/bin/env python3
"""One group's snapshots take much of a very small disk, and a group on another lane fills the rest. Its writes fail
before those snapshots have given way. CONTROL=1 fills the disk through the group that has them."""

import errno
import os

from harness import M, main, until
from labs import SmallLab
from staging import CONTROL


def await_snapshot(lab):
    before = set(lab.snapshots())
    assert until(lambda: set(lab.snapshots()) - before)


def stage():
    lab = SmallLab(lanes=2)
    for node in "a-node-0", "b-node-0":
        lab.lab("disk-fault", node, "small")
    lab.create({"g": ["v"], "other": ["w"]})
    schedule = "snapshot", "schedule", "set", "often", "--group", "g", "--keep", 60, "--gives-way", "--every"
    lab.ts(*schedule, "1s")
    for _ in range(10):
        lab.fill("v", 14)
        await_snapshot(lab)
    lab.ts(*schedule, "365d")
    host = lab.claim("v" if CONTROL else "w")
    failed = sum(host.write(at * M, os.urandom(M)) == errno.ENOSPC for at in range(130))
    return failed, f"{failed} of 130 writes got ENOSPC, and {len(lab.snapshots())} snapshots are left"


main(stage)
