#!/usr/bin/env python3
"""An emptied node is refilled with 320 MiB on a disk of 256. The amount that `status` says to free is less than the
difference, and is not called a lower bound."""

import re

from harness import G, K, M, main, until
from labs import SmallLab

DATA_MIB, DISK_MIB = 320, 256
UNITS = {"B": 1, "KiB": K, "MiB": M, "GiB": G}


def stage():
    lab = SmallLab()
    lab.create({"g": ["v"]})
    lab.lab("stop", "b-node-0")
    lab.lab("wipe", "b-node-0")
    lab.fill("v", DATA_MIB)
    lab.lab("disk-fault", "b-node-0", "small")
    lab.lab("start", "b-node-0")
    advice = until(lambda: re.search(r"so free (at least |more than )?([\d.]+) (\w+)", lab.attempt("status")[1]), 40, 1)
    assert advice, lab.attempt("status")[1]
    bound, amount, unit = advice.groups()
    lacking = DATA_MIB - DISK_MIB
    is_too_little = float(amount) * UNITS[unit] < lacking * M
    return is_too_little and not bound, f"status says {advice[0]!r}, and over {lacking} MiB are lacking"


main(stage)
