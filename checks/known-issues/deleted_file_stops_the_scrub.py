#!/usr/bin/env python3
"""Site a's data file is deleted under its node, and a block of each volume has rotted at b. The scrub no longer repairs
those, so a's restart loses them. CONTROL=1 deletes the file only at the restart."""

import os
import time
from pathlib import Path

from harness import M, main
from labs import SmallLab
from staging import CONTROL


def stage():
    lab = SmallLab()
    data = {volume: os.urandom(4096) for volume in "vwxy"}
    lab.create({"g": [*data, "padding"]}, size=M)
    for volume, block in data.items():
        assert lab.nbd("a", volume).write(0, block) == 0
    padding = lab.nbd("a", "padding")
    for _ in range(48):  # The journal moves on.
        assert padding.write(0, os.urandom(M)) == 0
    deleted, rotten = (Path(lab.proc(f"{site}-node-0")["dir"], "data.0") for site in "ab")
    lab.lab("stop", "b-node-0")
    with rotten.open("r+b") as file:
        stored = file.read()
        for block in data.values():
            os.pwrite(file.fileno(), b"rotten", stored.index(block))
    if not CONTROL:
        deleted.unlink()
    lab.lab("start", "b-node-0")
    lab.sync()
    lab.ts("group", "set", "g", "--scrub-period", "2s")
    time.sleep(15)
    lab.lab("stop", "a-node-0")
    deleted.unlink(missing_ok=True)
    lab.lab("start", "a-node-0")
    lab.sync("10s", check=False)
    lost = [volume for volume, block in data.items() if lab.nbd("b", volume).read(0, 4096) != block]
    return lost, f"these volumes have lost a block: {lost}"


main(stage)
