#!/usr/bin/env python3
"""The witness and the catalog are lost while a promoted site is down. The former survivor starts before a backup is restored, and
serves old data. CONTROL=1 restores the backup first."""
from staging import *


def stage():
    lab = Lab()
    lab.make(size="8MiB")
    backup = lab.top + "/backup"
    lab.lab("power-loss", "b")
    assert put(lab, "a", "given-up")
    time.sleep(1)
    lab.lab("power-loss", "a")
    lab.lab("start", "b")
    time.sleep(3)
    lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss")
    assert put(lab, "b", "promoted")
    time.sleep(1.5)
    lab.ts("catalog", "backup", backup)
    lab.lab("power-loss", "b")
    kill(lab, "witness-0", "manager-0")
    for step in "wipe", "start":
        for name in "witness-0", "manager-0":
            lab.lab(step, name)
    if CONTROL:
        lab.ts("catalog", "restore", backup)
    lab.lab("start", "a")
    got = get(lab, "a", t=10)
    return got == "given-up", "site a reads %r" % got


main(stage)
