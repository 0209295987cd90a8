#!/usr/bin/env python3
"""Zeros that are written with NBD_CMD_FLAG_NO_HOLE are stored as a hole. CONTROL=1 writes data instead."""

import json
import subprocess

from harness import main
from labs import SmallLab
from staging import CONTROL

HOLE = 1


def stage():
    lab = SmallLab()
    lab.make(size="1MiB")
    export = f"nbd://{lab.proc('a-gateway-0')['nbd']}/v"
    # Without -u, qemu-io sends the flag.
    write = "write -P 1 0 1M" if CONTROL else "write -z 0 1M"
    subprocess.check_output(["qemu-io", "-f", "raw", "-c", write, export], timeout=60)
    extents = json.loads(subprocess.check_output(["nbdinfo", "--map", "--json", export], timeout=60))
    holes = sum(extent["length"] for extent in extents if extent["type"] & HOLE)
    return holes, f"{holes} bytes are holes after `{write}`"


main(stage)
