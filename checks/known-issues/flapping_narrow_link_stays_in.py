#!/usr/bin/env python3
"""A link a little above the minimum rate is silent for nearly half the time. Writes fail before the other site is left
behind. CONTROL=1 has no silences."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import K, main, now
from labs import SmallLab
from loads import burst
from staging import CONTROL, block


def stage():
    lab = SmallLab("--bandwidth", "2400Kbit")
    lab.create({"g": ["v"]})
    host = lab.claim("v")
    assert host.write(0, block("first")) == 0
    writes, began = ThreadPoolExecutor().submit(burst, host, 7, 256 * K), now()
    while not CONTROL and not writes.done():
        lab.lab("cut", "a", "b")
        time.sleep(0.35)
        lab.lab("heal")
        time.sleep(0.5)
    failed = writes.result()
    return failed, f"{failed} of 7 writes failed within {now() - began:.0f} s"


main(stage)
