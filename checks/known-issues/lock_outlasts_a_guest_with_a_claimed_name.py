#!/usr/bin/env python3
"""The gateway of a guest with a claimed name and a lock restarts, and the guest stops without having written again.
No other program can write its disk. CONTROL=1 has it write once more."""

from guests import Guest, tool_writes
from harness import main, until
from labs import SmallLab
from staging import CONTROL, get


def stage():
    lab = SmallLab()
    lab.make()
    gateway = lab.proc("a-gateway-0")
    name = lab.run("claim", "v", "--lock", "--gateway", gateway["nbd"]).stdout.strip()
    guest = Guest()
    guest.plug(name, gateway["nbd"])
    assert guest.io("write")
    lab.restart("a-gateway-0")
    assert get(lab, "a")
    if CONTROL:
        assert guest.io("write")
    guest.down()
    can_write = until(lambda: tool_writes(gateway["nbd_socket"]), 10, 1)
    return not can_write, f"another program can write once the guest has stopped: {bool(can_write)}"


main(stage)
