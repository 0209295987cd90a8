#!/usr/bin/env python3
"""A node is removed. The authority is replaced while the manager is off, and that node gets a new credential too. The catalog is then
lost, and the manager accepts the node. CONTROL=1 does not replace the authority."""
from staging import *


def is_accepted(lab):
    nodes = json.loads(lab.ts("node", "list", "--json").stdout)["nodes"]
    return any(it["name"] == "b-node-1" and it["presence"] == "up" for it in nodes)


def stage():
    lab = Lab("--nodes-per-site", 2)
    lab.ts("node", "remove", "b-node-1")
    kill(lab, "b-node-1", "manager-0")
    for step in () if CONTROL else ("begin", "switch", "finish"):
        lab.run("certificates", "--dir", lab.dir + "/credentials", "--rotate", step)
        time.sleep(3)
    lab.lab("wipe", "manager-0")
    lab.lab("start", "manager-0")
    lab.lab("start", "b-node-1", check=False)
    # A manager needs the calls of two processes to learn of a removal.
    time.sleep(5)
    accepted = bool(until(lambda: is_accepted(lab), 30))
    return accepted, "the manager accepts the removed node: %s" % accepted


main(stage)
