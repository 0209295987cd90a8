#!/usr/bin/env python3
"""One disk's syncs begin to take 0.12 s, and a host queues 128 MiB of large writes. The disk stays in, and some of the
writes fail. CONTROL=1 leaves the disk as it is."""

from pathlib import Path

from disks import SLOW_SYNCS
from harness import M, main
from labs import SmallLab
from loads import UnixNbd, burst
from staging import CONTROL, start_with_shim


def stage():
    lab = SmallLab()
    flag = Path(lab.top, "slow")
    lab.lab("stop", "b-node-0")
    start_with_shim(lab, "b-node-0", f'#define MICROSECONDS 120000\n#define FLAG "{flag}"{SLOW_SYNCS}')
    lab.create({"g": ["v"]})
    if not CONTROL:
        flag.touch()
    failed = burst(UnixNbd(lab.proc("a-gateway-0")["nbd_socket"], "v"), 128, M)
    return failed, f"{failed} of 128 writes failed, and {lab.progress()}"


main(stage)
