#!/usr/bin/env python3
"""A host with a seat writes a block over TCP, and another overwrites it. The first one's gateway is restarted in good
order, and its next write of the same bytes gets EIO. CONTROL=1 uses the Unix socket."""

from harness import Nbd, main
from hosts import NEW, OLD
from labs import SmallLab
from loads import UnixNbd
from staging import CONTROL, get


def stage():
    lab = SmallLab()
    lab.make()
    lab.ts("volume", "set", "v", "--access", "shared")
    gateway = lab.proc("a-gateway-0")
    name = lab.run("claim", "v/db1", "--gateway", gateway["nbd"]).stdout.strip()

    def connect():
        return UnixNbd(gateway["nbd_socket"], name) if CONTROL else Nbd(gateway["nbd"], name)

    host = connect()
    assert host.write(0, OLD) == 0
    assert lab.nbd("b").write(0, NEW) == 0
    lab.restart("a-gateway-0")
    assert get(lab, "a")
    error = connect().write(0, OLD)
    return error != 0, f"the new write has the error {error}"


main(stage)
