#!/usr/bin/env python3
"""A schedule is removed while no node of its group is heard, and the catalog's disk loses that. The schedule deletes
the snapshots that were to stay. CONTROL=1 removes it once the group is heard."""

from harness import main, until
from labs import SmallLab
from staging import CONTROL, backup, kill, restore

NODES = "a-node-0", "b-node-0"
REMOVAL = "snapshot", "schedule", "remove", "often", "--group", "g"


def stage():
    lab = SmallLab("--catalog", "embedded")
    lab.make()

    def start_nodes():
        for node in NODES:
            lab.lab("start", node)
        lab.sync()

    lab.ts("snapshot", "schedule", "set", "often", "--group", "g", "--every", "1s", "--keep", 4)
    assert until(lab.snapshots)
    kill(lab, *NODES, "manager-0")
    backup(lab, "manager-0")
    lab.lab("start", "manager-0")
    saved = set(lab.snapshots())
    if CONTROL:
        start_nodes()
    print(lab.attempt(*REMOVAL)[1])
    assert "often" not in lab.ts("snapshot", "schedule", "list").stdout, "the schedule has not been removed"
    kept = saved & set(lab.snapshots())
    assert kept, "the schedule has left no snapshot"
    kill(lab, "manager-0")
    restore(lab, "manager-0")
    lab.lab("start", "manager-0")
    if not CONTROL:
        start_nodes()
    lost = until(lambda: kept - set(lab.snapshots()), 12, 0.5)
    return lost, f"the removed schedule has deleted {sorted(lost or [])}"


main(stage)
