#!/usr/bin/env python3
"""A volume and its group are limited to 1 MiB/s, and a host reads its snapshot much faster.
CONTROL=1 reads the volume itself."""

from harness import K, M, main, now
from labs import SmallLab
from staging import CONTROL


def stage():
    lab = SmallLab()
    lab.make()
    lab.fill("v", 8)
    lab.ts("group", "limit", "g", "--bandwidth", "1MiB/s")
    lab.ts("volume", "limit", "v", "--bandwidth", "1MiB/s")
    # A gateway that knows the snapshot knows the limits too.
    lab.ts("snapshot", "create", "s", "--group", "g")
    export = "v" if CONTROL else "v@s"
    host, began = lab.nbd("a", export), now()
    for at in range(0, 8 * M, 256 * K):
        assert host.read(at, 256 * K)
    rate = 8 / (now() - began)
    return rate > 2, f"{export} was read at {rate:.1f} MiB/s"


main(stage)
