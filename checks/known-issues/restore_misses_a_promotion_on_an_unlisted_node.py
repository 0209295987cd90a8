#!/usr/bin/env python3
"""After a backup, a promoted copy moves to a new node that the manager's settings do not list. That node is off when the witness and
the catalog are lost, and the group is rebuilt around the former survivor. The restore leaves it serving. CONTROL=1 adds the node before the backup."""
from staging import *
import glob


def add_unlisted_node(lab):
    files = [it for it in glob.glob(lab.dir + "/**/*.toml", recursive=True) if "manager-0" in it]
    settings = {file: open(file).read() for file in files}
    lab.lab("add-node", "--site", "b")
    for file, text in settings.items():
        with open(file, "w") as out:
            out.write(text)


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
    steps = [lambda: lab.ts("catalog", "backup", backup), lambda: add_unlisted_node(lab)]
    for step in reversed(steps) if CONTROL else steps:
        time.sleep(1.5)
        step()
    lab.ts("node", "drain", "b-node-0")
    assert until(lambda: "b-node-0" not in [it["node"] for it in lab.group()["copies"]], 30)
    lab.lab("power-loss", "b")
    kill(lab, "witness-0", "manager-0")
    for name in "witness-0", "manager-0", "b-node-0":
        lab.lab("wipe", name)
    for name in "witness-0", "manager-0", "b-node-0", "a":
        lab.lab("start", name)
    time.sleep(5)
    lab.ts("catalog", "adopt")
    lab.sync()
    is_restored = lab.ts("catalog", "restore", backup, check=False).returncode == 0
    time.sleep(3)
    got = get(lab, "a", t=3)
    return is_restored and got == "given-up", "restored: %s, and site a reads %r" % (is_restored, got)


main(stage)
