#!/usr/bin/env python3
"""A guest takes a volume over, and the shard fails before the manager has heard of that. A still newer guest connects
during the outage, and cannot write once the shard is back. CONTROL=1 lets the manager hear of the takeover first."""

import subprocess

from harness import main, until
from labs import SmallLab
from loads import UnixNbd
from staging import CONTROL, block, kill

NODES = "a-node-0", "b-node-0"


def stage():
    lab = SmallLab()
    lab.create({"g": ["v"]})
    path = lab.proc("a-gateway-0")["nbd_socket"]
    guest = ["qemu-io", "-f", "raw", "-c", "write 0 4k", f"nbd+unix:///v?socket={path}"]
    subprocess.check_output(guest, timeout=30)
    if not CONTROL:
        # These cuts stand for the 0.4 s between two reports.
        for node in NODES:
            lab.lab("cut", node, "manager-0")
    assert until(lambda: subprocess.run(guest, capture_output=True, timeout=30, check=False).returncode == 0)
    if CONTROL:
        lab.sync()
    kill(lab, *NODES)
    lab.lab("heal")
    newest = UnixNbd(path, "v")
    for node in NODES:
        lab.lab("start", node)
    lab.sync()
    can_write = until(lambda: newest.write(0, block("newest")) == 0, 10, 1)
    return not can_write, f"the newest guest can write: {bool(can_write)}"


main(stage)
