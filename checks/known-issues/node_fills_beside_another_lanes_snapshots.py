#!/usr/bin/env python3
"""One group's snapshots take much of a very small disk, and a group on another lane fills the rest. Its writes fail
before those snapshots have given way. CONTROL=1 fills the disk through the group that has them."""

import errno
import os

from harness import M, main
from labs import SmallLab, names
from staging import CONTROL


def stage():
    lab = SmallLab(lanes=2)
    for node in "a-node-0", "b-node-0":
        lab.lab("disk-fault", node, "small")
    lab.create({"g": ["v"], "other": ["w"]})
    for name in names("s", 10):
        lab.fill("v", 14)
        lab.ts("snapshot", "create", name, "--group", "g")
    host = lab.claim("v" if CONTROL else "w")
    failed = sum(host.write(at * M, os.urandom(M)) == errno.ENOSPC for at in range(130))
    return failed, f"{failed} of 130 writes got ENOSPC, and {len(lab.snapshots())} snapshots are left"


main(stage)
