#!/usr/bin/env python3
"""A promoted site and the third site are destroyed, and the group is rebuilt around the former survivor. A backup that knows of
the promotion is later restored to an empty catalog while the nodes and the witness are down, and the group stays down.
CONTROL=1 takes the backup before the promotion."""
from staging import *


def stage():
    lab = Lab()
    lab.make(size="64MiB")
    backup = lab.top + "/backup"
    assert put(lab, "a", "old")
    lab.lab("cut", "a", "b")
    assert put(lab, "a", "survivor")
    time.sleep(1)
    lab.ts("catalog", "backup", backup)
    lab.lab("power-loss", "a")
    lab.lab("heal")
    time.sleep(2)
    lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss")
    assert put(lab, "b", "promoted")
    time.sleep(1.5)
    if not CONTROL:
        lab.ts("catalog", "backup", backup)
    lab.lab("power-loss", "b")
    kill(lab, "witness-0", "manager-0")
    for name in "witness-0", "manager-0", "b-node-0", "b-gateway-0":
        lab.lab("wipe", name)
    for name in "witness-0", "manager-0", "a", "b":
        lab.lab("start", name)
    time.sleep(3)
    lab.run("witness", "vouch", "--config", lab.dir + "/config/witness-0.toml", "--all", "--accept-data-loss")
    lab.ts("catalog", "adopt")
    lab.sync()
    assert put(lab, "a", "newest")
    kill(lab, "a-node-0", "b-node-0", "witness-0", "manager-0")
    lab.lab("wipe", "manager-0")
    lab.lab("start", "manager-0")
    time.sleep(2)
    lab.ts("catalog", "restore", backup)
    for name in "witness-0", "a-node-0", "b-node-0":
        lab.lab("start", name)
    got = get(lab, "b", t=10)
    return got is None, "after the restore the volume reads %r" % got


main(stage)
