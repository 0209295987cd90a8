#!/usr/bin/env python3
"""A volume grows while site b is out. Site a and the witness stop, and the catalog goes back to before the growth.
A host that connects at site b is told the old size. CONTROL=1 keeps the catalog."""

from harness import M, main, until
from labs import SmallLab
from staging import CONTROL, attempt, backup, get, kill, restore


def stage():
    lab = SmallLab("--catalog", "embedded")
    lab.create({"g": ["v"]}, size=M)
    assert get(lab, "b")
    backup(lab, "manager-0")
    lab.lab("cut", "b", "witness")
    lab.split()
    lab.ts("volume", "grow", "v", "--size", "2MiB")
    kill(lab, "a-node-0", "a-gateway-0", "witness-0", "manager-0")
    if not CONTROL:
        restore(lab, "manager-0")
    lab.lab("heal")
    lab.lab("start", "manager-0")
    is_old = until(lambda: attempt(lab, "b", "v", lambda host: host.size) == M, 8)
    return is_old, f"a handshake names the old size: {bool(is_old)}"


main(stage)
