#!/usr/bin/env python3
"""A standby witness has missed two removals. The first promotion is tried with --accept-older-image, and neither it nor the
dry run names the older image. CONTROL=1 lets the standby hear the nodes."""
from staging import *


def stage():
    lab = Lab("--witnesses", "2", "--nodes-per-site", "2")
    lab.make("--copies-per-site", "2", size="64MiB")
    assert put(lab, "a", "old")
    if not CONTROL:
        lab.lab("cut", "a", "witness-1")
        lab.lab("cut", "b", "witness-1")
    lab.lab("kill", "b-node-0")
    assert put(lab, "a", "before-the-split")
    time.sleep(3)
    lab.lab("kill", "b-node-1")
    assert put(lab, "a", "split", off=M)
    time.sleep(2)
    lab.lab("power-loss", "a")
    lab.lab("kill", "witness-0")
    lab.lab("heal")
    lab.lab("start", "b-node-0")
    time.sleep(4)
    result = lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss", "--accept-older-image")
    named, got = "goes back" in result.stdout + result.stderr, get(lab, "b", t=3)
    return got == "old" and not named, "a write from before the split reads %r, and the image was named: %s" % (got, named)


main(stage)
