#!/usr/bin/env python3
"""A process keeps three writes of 8 MiB queued for a shared volume, over a link of 40 Mb/s. It queues 1,000 small
writes beside them, and some fail. CONTROL=1 does not share the volume."""

import os
import threading

from harness import M, main, until
from labs import SmallLab
from loads import WRITE, UnixNbd, keep_in_flight
from staging import CONTROL, get

COUNT = 1000


def stage():
    lab = SmallLab("--bandwidth", "40Mbit", journal="64MiB")
    lab.make()
    if not CONTROL:
        lab.ts("volume", "set", "v", "--access", "shared")
    large, small = (UnixNbd(lab.proc("a-gateway-0")["nbd_socket"], "v") for _ in range(2))
    keep_in_flight(large, 3, 8 * M)
    assert until(lambda: get(lab, "a") != "zeros")

    def send():
        for number in range(COUNT):
            small.send(WRITE, 64 * M + number * 512, 512, os.urandom(512))

    threading.Thread(target=send, daemon=True).start()
    failed = sum(small.reply()[1] != 0 for _ in range(COUNT))
    return failed, f"{failed} of {COUNT} small writes have failed"


main(stage)
