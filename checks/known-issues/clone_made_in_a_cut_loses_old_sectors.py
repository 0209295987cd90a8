#!/usr/bin/env python3
"""A clone is made during a cut. One sector of it is written, and rots at the survivor. After the resync, neither site
has the block's other sectors, which were sound at site b. CONTROL=1 makes the clone before the cut."""

import os
from pathlib import Path

from harness import main, until
from labs import SmallLab
from staging import CONTROL, attempt, get

SECTOR, BLOCK = 512, 4096


def rot(folder, sector):
    """Whether the sector has reached a data file, where it is then damaged."""
    for path in filter(Path.is_file, Path(folder).rglob("data*")):
        with path.open("r+b") as file:
            at = file.read().find(sector)
            if at >= 0:
                os.pwrite(file.fileno(), b"rot!", at)
                return True
    return False


def stage():
    lab = SmallLab(journal="8MiB")
    lab.make(size="8MiB")
    lab.ts("wait", "witness")
    old, new = os.urandom(BLOCK), os.urandom(SECTOR)
    assert attempt(lab, "a", "v", lambda host: host.write(0, old)) == 0
    lab.ts("snapshot", "create", "s", "--group", "g")
    if CONTROL:
        lab.ts("volume", "clone", "v@s", "c")
        assert get(lab, "b", BLOCK, "c")
    lab.split()
    if not CONTROL:
        lab.ts("volume", "clone", "v@s", "c")
    assert attempt(lab, "a", "c", lambda host: host.write(0, new)) == 0
    assert until(lambda: rot(lab.proc("a-node-0")["dir"], new), 20, 0.5), "the sector is only in the journal"
    lab.lab("heal")
    lab.sync()
    assert get(lab, "b", BLOCK, "c"), "site b does not serve the clone"
    are_kept = lab.nbd("b", "c").read(SECTOR, BLOCK - SECTOR) == old[SECTOR:]
    return not are_kept, f"the clone's sectors from before the cut can be read: {are_kept}"


main(stage)
