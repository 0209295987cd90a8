#!/usr/bin/env python3
"""The link heals but for the pair of nodes of one shard. Site b gets no current copy of the other shard either, although
that shard's node reaches everybody. CONTROL=1 heals that pair too."""

from harness import main, until
from labs import SmallLab
from staging import CONTROL, members, put


def stage():
    lab = SmallLab("--nodes-per-site", 2)
    lab.create({"g": ["v"]}, "--shards", 2)
    lab.split()
    assert put(lab, "a", "alone")
    if not CONTROL:
        lab.lab("cut", *lab.nodes_of("v"))
    lab.lab("heal", "a", "b")
    is_back = until(lambda: any(node.startswith("b-") for node in members(lab)), 20, 1)
    return not is_back, f"the members are {members(lab)}; {lab.progress()}"


main(stage)
