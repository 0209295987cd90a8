#!/usr/bin/env python3
"""Three hosts use up a group's limit with large reads, and 2 MiB of the group is backed up. A quarter of the limit
would carry that in 2 s. CONTROL=1 has no such hosts."""

from harness import main, now
from labs import SmallLab, names
from loads import fio
from staging import CONTROL


def stage():
    lab = SmallLab()
    others = names("w", 3)
    lab.create({"g": ["v", *others]})
    lab.fill("v", 2)
    lab.ts("group", "limit", "g", "--bandwidth", "4MiB/s")
    path = lab.proc("a-gateway-0")["nbd_socket"]
    if not CONTROL:
        fio(path, others, "--rw=read", "--bs=4M")
    began = now()
    lab.ts("backup", "update", f"{lab.top}/kept", "--group", "g", "--gateway", path, timeout=100)
    took = now() - began
    return took > 8, f"the backup took {took:.0f} s"


main(stage)
