#!/usr/bin/env python3
"""An anonymous client takes 3 s to send a write. As soon as its socket is readable it stops to read a whole reply, and
so waits for ever. CONTROL=1 uses the Unix socket."""

import select
import time

from harness import K, main
from labs import SmallLab
from loads import WRITE, UnixNbd
from staging import CONTROL

PIECES, PIECE = 30, 256 * K


def stage():
    lab = SmallLab()
    lab.make()
    host = UnixNbd(lab.proc("a-gateway-0")["nbd_socket"], "v") if CONTROL else lab.nbd("a")
    host.s.settimeout(15)
    assert host.write(0, b"x" * PIECE) == 0
    # The gateway checks a client that has been idle.
    time.sleep(1)
    host.send(WRITE, 0, PIECES * PIECE)
    sent = 0
    while sent < PIECES and not select.select([host.s], [], [], 0.1)[0]:
        host.s.sendall(b"x" * PIECE)
        sent += 1
    try:
        assert host.reply()[1] == 0, "the write has failed"
    except TimeoutError:
        return True, f"the connection hangs after {sent} of {PIECES} pieces"
    return False, "the write has succeeded"


main(stage)
