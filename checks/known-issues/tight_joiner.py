"""A split lab whose absent node has 20 MiB free."""

import os
import time
from pathlib import Path

from harness import M, until
from labs import SmallLab


def split_lab(stored: dict[str, int]) -> SmallLab:
    """Group g has the volumes v and junk, and both sites have so many MiB of each."""
    lab = SmallLab(journal="8MiB")
    lab.create({"g": ["v", "junk"]})

    def disk() -> dict[str, int]:
        return next(node for node in lab.report("capacity")["nodes"] if node["name"] == "b-node-0")

    lab.lab("disk-fault", "b-node-0", "small")
    assert until(lambda: disk()["capacity_bytes"] == 256 * M)
    for volume, size in stored.items():
        lab.fill(volume, size)
    time.sleep(5)
    lab.split()
    lane = next(Path(lab.proc("b-node-0")["dir"]).rglob("journal*")).parent
    (lane / "other").write_bytes(os.urandom(disk()["free_bytes"] - 20 * M))
    return lab
