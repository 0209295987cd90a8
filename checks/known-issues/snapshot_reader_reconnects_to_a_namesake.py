#!/usr/bin/env python3
"""QEMU has a snapshot open over TCP. That is deleted, its name is used again, and the gateway restarts. The open disk
then reads the new snapshot. CONTROL=1 uses the Unix socket."""

from guests import Guest
from harness import main
from hosts import NEW, OLD
from labs import SmallLab
from staging import CONTROL, get


def stage():
    lab = SmallLab()
    lab.make()
    gateway, writer = lab.proc("a-gateway-0"), lab.nbd("a")
    assert writer.write(0, OLD) == 0
    lab.ts("snapshot", "create", "s", "--group", "g")
    reader = Guest()
    reader.plug("v@s", gateway["nbd_socket" if CONTROL else "nbd"])
    assert reader.io(f"read -P {OLD[0]}")
    assert writer.write(0, NEW) == 0
    lab.ts("snapshot", "delete", "s", "--group", "g", "--yes")
    lab.ts("snapshot", "create", "s", "--group", "g")
    lab.restart("a-gateway-0")
    assert get(lab, "a", v="v@s")
    reads_new = reader.io(f"read -P {NEW[0]}")
    return reads_new, f"the open disk reads the new snapshot: {reads_new}"


main(stage)
