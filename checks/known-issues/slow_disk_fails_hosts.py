#!/usr/bin/env python3
"""The syncs of one disk of four begin to take 0.3 s, at the site that is not preferred. No request may fail
15 s later, even if that node's folder is in memory. The others are in memory too, since a slow copy rightly stays
while the machine's own disk is as slow. CONTROL=1 puts the slow one under /var/tmp."""

import json
import shutil
import tempfile
from pathlib import Path

import harness
from disks import SLOW_SYNCS
from harness import G, main
from labs import SmallLab, names
from staging import CONTROL, start_with_shim

NODE = "b-node-0"


def errors_beside_a_slow_disk(lab, folder):
    flag = Path(lab.top, "slow")
    lab.reconfigure(NODE, f'dir = "{lab.proc(NODE)["dir"]}"', f'dir = "{folder}"')
    start_with_shim(lab, NODE, f'#define MICROSECONDS 300000\n#define FLAG "{flag}"{SLOW_SYNCS}')
    volumes = names("v", 16)
    lab.create({volume: [volume] for volume in volumes}, "--copies-per-site", 2)
    flag.touch()
    targets = "--nbd", f"a={lab.proc('a-gateway-0')['nbd']}", "--volume", ",".join(volumes), "--volume-size", "2MiB"
    load = "--rate", 2000, "--volume-skew", 0, "--warmup", "15s", "--duration", "10s"
    report = json.loads(lab.run("bench", "--no-floor", "--allow-errors", "--json", *targets, *load).stdout)
    return sum(row["errors"] for row in report["mirror"])


def stage():
    root = "/var/tmp" if CONTROL else "/dev/shm"
    harness.ROOT = "/dev/shm"
    assert shutil.disk_usage(harness.ROOT).free > G, f"{harness.ROOT} has too little room"
    lab = SmallLab("--nodes-per-site", 2, lanes=4, journal="32MiB")
    with tempfile.TemporaryDirectory(dir=root) as folder:
        try:
            errors = errors_beside_a_slow_disk(lab, folder)
        finally:
            lab.down()
    return errors, f"{errors} requests failed from second 15 to second 25"


main(stage)
