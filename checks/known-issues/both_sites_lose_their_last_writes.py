#!/usr/bin/env python3
"""L12. The disks of both sites of a group that is in sync go back to a time after the witness last saved their position.
The witness is paused meanwhile, to make that time long. The gateway that acknowledged the write crashes too, and stays down.
CONTROL=1 starts that gateway again."""
from staging import *

def stage():
    lab = Lab(); lab.make(); assert put(lab, "a", "old"); time.sleep(1.5)
    lab.lab("pause", "witness-0")
    nodes = ["a-node-0", "b-node-0"]
    for name in nodes: backup(lab, name)
    assert put(lab, "a", "new")
    kill(lab, "witness-0", "a-gateway-0", *nodes)
    for name in nodes: restore(lab, name)
    for name in ["a-gateway-0"] * CONTROL + ["witness-0"] + nodes: lab.lab("start", name)
    got = get(lab, "a" if CONTROL else "b", t=12)
    return got not in ("new", None), "a read gave %r after 'new' was acknowledged" % got
main(stage)
