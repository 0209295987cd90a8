#!/usr/bin/env python3
"""The catalog is lost while a snapshot's deletion has reached one shard of two, whose volume no backup lists. The
rest is listed as ready, and a rollback returns half the group. CONTROL=1 deletes nothing."""

from harness import BIN, main, until
from labs import Background, SmallLab
from staging import CONTROL, get, put


def stage():
    lab = SmallLab("--nodes-per-site", 2, "--catalog", "embedded")
    lab.make("--shards", 2)
    backup = f"{lab.top}/backup"
    lab.ts("catalog", "backup", backup)
    lab.ts("volume", "create", "w", "--group", "g", "--size", "1GiB")
    assert all(put(lab, "a", "old", v=volume) for volume in "vw")
    lab.ts("snapshot", "create", "s", "--group", "g")
    assert all(put(lab, "a", "new", v=volume) for volume in "vw")
    # The gateway is cut off too, so that only the nodes can end this reader.
    reader = lab.nbd("a", "w@s")
    cut_off = lab.nodes_of("v")
    for process in *cut_off, "a-gateway-0":
        lab.lab("cut", "manager-0", process)
    if not CONTROL:
        deletion = Background(BIN, "--lab", lab.dir, "snapshot", "delete", "s", "--group", "g", "--yes")
        assert until(lambda: reader.read(0, 4096) is None, 15), "the deletion has reached no shard"
        deletion.down()
    lab.lose_catalog()
    # These nodes must not get the order that waits in their connections.
    for node in cut_off:
        lab.lab("kill", node)
    lab.lab("heal")
    for process in *cut_off, "manager-0":
        lab.lab("start", process)
    lab.ts("catalog", "restore", backup)
    lab.sync()
    assert until(lambda: lab.attempt("catalog", "adopt")[0], 10, 0.5)
    ready = until(lab.snapshots, 10)
    if not ready:
        return False, "no snapshot is listed as ready"
    said = lab.attempt("group", "rollback", "g", "--to", ready[0], "--yes")[1]
    v, w = (get(lab, "b", v=volume) for volume in "vw")
    return v != w, f"the volumes read {v!r} and {w!r} after: {said}"


main(stage)
