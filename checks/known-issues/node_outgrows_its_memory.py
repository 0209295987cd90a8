#!/usr/bin/env python3
"""A node of 16 lanes must take at most a quarter more memory than docs/dev/limits.md allows. To need less, this stops the
other site, and takes what its smaller journal saves off the allowance. CONTROL=1 gives the node one lane."""

import re
from pathlib import Path

from harness import M, main, until
from labs import SmallLab, names
from loads import fio
from staging import CONTROL

JOURNAL_MIB, DEFAULT_JOURNAL_MIB = 64, 512
ALLOWED_MIB = (1536 - (DEFAULT_JOURNAL_MIB - JOURNAL_MIB) * 5 // 4) * 5 // 4


def stage():
    lab = SmallLab(lanes=1 if CONTROL else 16, journal=f"{JOURNAL_MIB}MiB")
    volumes = names("v", 16)
    lab.create({"g": volumes}, size=8 * M)
    lab.lab("stop", "b")
    status = Path(f"/proc/{lab.proc('a-node-0')['pid']}/status")

    def peak_mib():
        return int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1]) // 1024

    options = ["--rw=randrw", "--bssplit=4k/80:64k/10:1M/10", "--iodepth=16"]
    load = fio(lab.proc("a-gateway-0")["nbd_socket"], volumes, *options)
    is_over = until(lambda: peak_mib() > ALLOWED_MIB, 30)
    assert load.poll() is None, "the load has ended"
    return is_over, f"the node took {peak_mib()} MiB, and {ALLOWED_MIB} are allowed"


main(stage)
