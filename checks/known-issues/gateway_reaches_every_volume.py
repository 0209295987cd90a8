#!/usr/bin/env python3
"""Only gateways enforce attachments, so one that is set not to serves a volume that is attached to another host.
CONTROL=1 sets it to enforce them."""

from harness import main
from labs import SmallLab
from staging import CONTROL, get, put


def stage():
    lab = SmallLab()
    lab.make()
    assert put(lab, "a", "private")
    for gateway in ["a-gateway-0", "b-gateway-0"] if CONTROL else ["a-gateway-0"]:
        lab.reconfigure(gateway, "serve_unattached = true", "serve_unattached = false")
        lab.lab("start", gateway)
    lab.ts("volume", "attach", "v", "--host", "a-gateway-0")
    read = get(lab, "b", t=10)
    return read == "private", f"a gateway that the volume is not attached to reads {read!r}"


main(stage)
