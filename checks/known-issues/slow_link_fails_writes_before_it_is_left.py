#!/usr/bin/env python3
"""On a link of half the minimum rate, the preferred site's queued writes fail just before the other site is left behind.
CONTROL=1 cuts the link outright."""

from harness import K, main
from labs import SmallLab
from loads import burst
from staging import CONTROL, block


def stage():
    lab = SmallLab("--bandwidth", "1Mbit", lanes=2)
    lab.create({"g": ["v"]})
    host = lab.claim("v")
    assert host.write(0, block("first")) == 0
    if CONTROL:
        lab.lab("cut", "a", "b")
    failed = burst(host, 16, 256 * K)
    return failed, f"{failed} of 16 writes failed"


main(stage)
