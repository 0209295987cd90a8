#!/usr/bin/env python3
"""A locked disk is unplugged while it has no connection, and no other program can then write it. qemu-io would reconnect
to close it, so its gateway is still down. CONTROL=1 unplugs it before the gateway stops."""

from guests import Guest, tool_writes
from harness import main, until
from labs import SmallLab
from staging import CONTROL, get


def stage():
    lab = SmallLab()
    lab.make()
    path = lab.proc("a-gateway-0")["nbd_socket"]
    guest = Guest.start_by_hook(lab, path, "v")
    assert guest.io("read")
    if CONTROL:
        guest.unplug()
    lab.lab("stop", "a-gateway-0")
    if not CONTROL:
        guest.unplug()
    lab.lab("start", "a-gateway-0")
    assert get(lab, "a")
    can_write = until(lambda: tool_writes(path), 10, 1)
    return not can_write, f"another program can write the unplugged disk: {bool(can_write)}"


main(stage)
