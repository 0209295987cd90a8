#!/usr/bin/env python3
"""Each attachment stores its whole group, so 150 attachments in a group of 300 fill an etcd with a quota of 8 MiB.
That stands for 1,000 in a group of 3,000 under the default quota. CONTROL=1 puts the volumes in groups of 10."""

import os
import shutil
import tempfile
from pathlib import Path

from harness import ROOT, M, main
from labs import SmallLab, names
from staging import CONTROL


def lab_with_quota(quota):
    with tempfile.TemporaryDirectory(dir=ROOT) as folder:
        wrapper = Path(folder, "etcd")
        wrapper.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} --quota-backend-bytes {quota} "$@"\n')
        wrapper.chmod(0o755)
        os.environ["PATH"] = f"{folder}:{os.environ['PATH']}"
        return SmallLab("--catalog", "etcd")


def stage():
    lab = lab_with_quota(8 * M)
    volumes, size = names("v", 300), 10 if CONTROL else 300
    lab.create({f"g{first}": volumes[first : first + size] for first in range(0, 300, size)}, size=M)
    for count, volume in enumerate(volumes[:150]):
        is_attached, said = lab.attempt("volume", "attach", volume, "--host", "a-gateway-0")
        if not is_attached:
            assert "quota" in said, said
            return True, f"etcd was full after {count} attachments: {said}"
    return False, "all 150 volumes were attached"


main(stage)
