#!/usr/bin/env python3
"""libvirt's hook starts a guest whose definition has a <hwuuid>, which libvirt passes as `-uuid`. A tool writes
its disk before the guest has done so, and must be refused. CONTROL=1 leaves the <hwuuid> out."""

from guests import Guest, tool_writes
from harness import main, until
from labs import SmallLab
from staging import CONTROL


def stage():
    lab = SmallLab()
    lab.make()
    path = lab.proc("a-gateway-0")["nbd_socket"]
    guest = Guest.start_by_hook(lab, path, "v", has_hwuuid=not CONTROL)
    by_tool = tool_writes(path)
    by_guest = bool(until(lambda: guest.io("write"), 10, 1))
    return by_tool or not by_guest, f"the tool has written: {by_tool}; the guest can write: {by_guest}"


main(stage)
