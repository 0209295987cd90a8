#!/usr/bin/env python3
"""A resync lacks 100 MiB. A deleted volume of 70 MiB, which it need not copy, must not be purged, since that is too little.
CONTROL=1 has it lack more than twice that volume's size."""

import os
import time
from pathlib import Path

from harness import M, main, until
from labs import SmallLab
from staging import CONTROL


def stage():
    lab = SmallLab(journal="8MiB")
    lab.create({"g": ["v", "junk"]})

    def disk():
        return next(node for node in lab.report("capacity")["nodes"] if node["name"] == "b-node-0")

    lab.lab("disk-fault", "b-node-0", "small")
    assert until(lambda: disk()["capacity_bytes"] == 256 * M)
    lab.fill("junk", 70)
    time.sleep(5)
    lab.split()
    lane = next(Path(lab.proc("b-node-0")["dir"]).rglob("journal*")).parent
    (lane / "other").write_bytes(os.urandom(disk()["free_bytes"] - 20 * M))
    lab.fill("v", 190 if CONTROL else 120)
    time.sleep(8)
    lab.ts("volume", "delete", "junk", "--force")
    lab.lab("heal")
    assert not lab.sync("20s", check=False), "the resync had room"
    is_back, said = lab.attempt("volume", "undelete", "junk")
    return not is_back, said


main(stage)
