#!/usr/bin/env python3
"""The only current copies of a `--resume manual` group are at a held site. The other site's hosts write through them,
and `status` says that no site serves. CONTROL=1 resumes both."""

import time

from harness import main
from labs import SmallLab
from staging import CONTROL, kill, put


def stage():
    lab = SmallLab("--nodes-per-site", 2)
    lab.ts("group", "create", "g", "--prefer", "b", "--shards", 2, "--resume", "manual")
    for volume in "vw":
        lab.ts("volume", "create", volume, "--group", "g", "--size", "1GiB")
    lab.sync()
    lab.ts("wait", "witness")
    lab.split()
    assert all(put(lab, "b", "new", v=volume) for volume in "vw")
    kill(lab, "b-node-1")
    lab.lab("heal")
    time.sleep(4)
    lab.ts("group", "promote", "g", "--site", "a", "--accept-data-loss", "--accept-older-image")
    for site in "ba" if CONTROL else "b":
        lab.ts("group", "resume", "g", "--site", site)
    time.sleep(5)
    assert all(put(lab, "b", "after", v=volume) for volume in "vw")
    serving = lab.group()["serving_sites"]
    return not serving, f"site b writes both volumes, and the sites that are said to serve are {serving}"


main(stage)
