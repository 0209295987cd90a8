#!/usr/bin/env python3
"""Between snapshots, a host writes only to the holes between its earlier blocks. The disk fills, and a snapshot is
deleted although it holds nothing. CONTROL=1 writes as much without holes."""

import os
from pathlib import Path

from harness import K, M, main, until
from labs import SmallLab, names
from staging import CONTROL

SNAPSHOTS, WRITES, SIZE = names("s", 5), 24, 256 * K


def stage():
    lab = SmallLab()
    lab.make()

    def site_b():
        return lab.report("capacity")["sites"][1]

    lab.lab("disk-fault", "b-node-0", "small")
    assert until(lambda: site_b()["free_bytes"] < 256 * M)
    host = lab.nbd("a")
    for turn, snapshot in enumerate(SNAPSHOTS):
        for number in range(WRITES):
            place = turn * WRITES + number if CONTROL else number * len(SNAPSHOTS) + turn
            assert host.write(place * SIZE, os.urandom(SIZE)) == 0
        lab.ts("snapshot", "create", snapshot, "--group", "g")
    assert until(lambda: site_b()["used_bytes"] >= len(SNAPSHOTS) * WRITES * SIZE)
    lane = next(Path(lab.proc("b-node-0")["dir"]).rglob("journal*")).parent
    (lane / "other").write_bytes(os.urandom(site_b()["free_bytes"] + 2 * M))
    assert until(lambda: site_b()["free_bytes"] == 0)
    is_lost = until(lambda: lab.snapshots() != SNAPSHOTS, 20, 0.5)
    return is_lost, f"nothing was overwritten, and these snapshots are left: {lab.snapshots()}"


main(stage)
