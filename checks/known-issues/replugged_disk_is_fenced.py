#!/usr/bin/env python3
"""A disk is unplugged, written by another program and plugged in again. Its guest cannot write it.
CONTROL=1 starts the guest through libvirt's hook."""

from guests import Guest, tool_writes
from harness import main, until
from labs import SmallLab
from staging import CONTROL


def stage():
    lab = SmallLab()
    lab.make()
    path = lab.proc("a-gateway-0")["nbd_socket"]
    if CONTROL:
        guest = Guest.start_by_hook(lab, path, "v")
    else:
        guest = Guest()
        guest.plug("v", path)
    assert guest.io("write")
    guest.unplug()
    assert until(lambda: tool_writes(path))
    guest.plug("v", path)
    can_write = until(lambda: guest.io("write"), 5, 1)
    return not can_write, f"the guest can write the disk again: {bool(can_write)}"


main(stage)
