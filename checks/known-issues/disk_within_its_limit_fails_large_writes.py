#!/usr/bin/env python3
"""One disk's syncs begin to take 0.12 s, and hosts queue 384 MiB of large writes. The disk stays in, and some of the
writes fail. CONTROL=1 leaves the disk as it is."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disks import SLOW_SYNCS
from harness import M, main
from labs import SmallLab
from loads import UnixNbd, burst
from staging import CONTROL, start_with_shim


def stage():
    lab = SmallLab(journal="64MiB")
    flag = Path(lab.top, "slow")
    lab.lab("stop", "b-node-0")
    start_with_shim(lab, "b-node-0", f'#define MICROSECONDS 120000\n#define FLAG "{flag}"{SLOW_SYNCS}')
    volumes = ["u", "v", "w", "x"]
    lab.create({"g": volumes})
    if not CONTROL:
        flag.touch()
    hosts = [UnixNbd(lab.proc("a-gateway-0")["nbd_socket"], volume) for volume in volumes]
    failed = sum(ThreadPoolExecutor().map(lambda host: burst(host, 96, M), hosts))
    return failed, f"{failed} of 384 writes failed, and {lab.progress()}"


main(stage)
