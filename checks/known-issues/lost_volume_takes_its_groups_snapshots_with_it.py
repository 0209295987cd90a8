#!/usr/bin/env python3
"""A shard is lost at both sites, and its volume is given up. A sound volume can then not be cloned from an earlier
snapshot. CONTROL=1 takes the snapshot afterwards."""

from harness import main, until
from labs import SmallLab
from staging import CONTROL, get, kill, put


def stage():
    lab = SmallLab("--nodes-per-site", 2)
    lab.create({"g": ["v", "lost"]}, "--shards", 2)
    assert put(lab, "a", "kept")
    if not CONTROL:
        lab.ts("snapshot", "create", "s", "--group", "g")
    nodes = lab.nodes_of("lost")
    kill(lab, *nodes)
    for node in nodes:
        lab.lab("wipe", node)
        lab.lab("start", node)
    promotion = "group", "promote", "g", "--site", "a", "--accept-data-loss", "--give-up-lost-volumes"
    assert until(lambda: lab.attempt(*promotion)[0], 30, 1), lab.attempt(*promotion)[1]
    lab.sync()
    if CONTROL:
        lab.ts("snapshot", "create", "s", "--group", "g")
    assert get(lab, "a", v="v@s") == "kept"
    is_cloned, said = lab.attempt("volume", "clone", "v@s", "clone")
    return not is_cloned, said


main(stage)
