#!/usr/bin/env python3
"""A guest on the Unix socket runs on while its gateway starts without records of grants, as it does after 0.3.
Its volume is deleted and the name used again, and it writes the new volume. CONTROL=1 keeps the records."""

from pathlib import Path

from guests import Guest
from harness import main, until
from labs import SmallLab
from staging import CONTROL, get


def stage():
    lab = SmallLab()
    lab.make()
    gateway, guest = lab.proc("a-gateway-0"), Guest()
    guest.plug("v", gateway["nbd_socket"])
    assert guest.io("write")
    lab.lab("stop", "a-gateway-0")
    if not CONTROL:
        Path(gateway["nbd_socket"] + ".grants").unlink()
        Path(gateway["dir"], "last-boot").unlink()
    lab.ts("volume", "delete", "v", "--force", "--yes")
    lab.ts("volume", "create", "v", "--group", "g", "--size", "1GiB")
    lab.lab("start", "a-gateway-0")
    assert get(lab, "a") == "zeros"
    writes = bool(until(lambda: guest.io("write"), 20, 1))
    return writes, f"the old guest has written the new volume: {writes}"


main(stage)
