#!/usr/bin/env python3
"""One of two shards fails between the two commits of a rollback, and reads of the other shard's volume fail too.
A long round trip widens that moment, and each try kills the shard a little later. CONTROL=1 lets the rollback end first."""

import time

from harness import BIN, main
from labs import Background, SmallLab
from staging import CONTROL, get, kill


def stage():
    lab = SmallLab("--nodes-per-site", 2, "--rtt", "200ms")
    lab.create({"g": ["v", "w"]}, "--shards", 2)
    lab.ts("snapshot", "create", "s", "--group", "g")
    nodes = lab.nodes_of("w")
    for delay in 0.1, 0.25, 0.4, 0.55, 0.7:
        rollback = Background(BIN, "--lab", lab.dir, "group", "rollback", "g", "--to", "s")
        time.sleep(delay)
        if CONTROL:
            assert rollback.wait(60) == 0
        kill(lab, *nodes)
        if get(lab, "a", t=15) is None:
            return True, f"the sound shard's volume cannot be read after a kill at {delay} s: {lab.group()['warnings']}"
        for node in nodes:
            lab.lab("start", node)
        lab.sync()
        rollback.wait(60)
    return False, "the sound shard's volume could be read each time"


main(stage)
