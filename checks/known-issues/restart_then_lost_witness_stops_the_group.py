#!/usr/bin/env python3
"""Site b is cut off as a's node restarts. The witness dies before the link returns, and the group stays down.
CONTROL=1 cuts both sites off, and restarts nothing."""

import time

from harness import main
from labs import SmallLab
from staging import CONTROL, kill, put


def stage():
    lab = SmallLab()
    lab.make()
    lab.ts("wait", "witness")
    assert put(lab, "a", "A")
    lab.lab("cut", "b", "witness-0")
    if CONTROL:
        lab.lab("cut", "a", "witness-0")
    else:
        kill(lab, "a-node-0")
    lab.lab("cut", "a", "b")
    if not CONTROL:
        lab.lab("start", "a-node-0")
    time.sleep(5)
    kill(lab, "witness-0")
    time.sleep(2)
    lab.lab("heal")
    writes = [bool(put(lab, site, "B", t=10)) for site in "ab"]
    return not any(writes), f"the writes at a and b, with the link back: {writes}"


main(stage)
