#!/usr/bin/env python3
"""A former survivor returns after a promotion, saves its diverged data, and loses its only disk. That data is gone.
CONTROL=1 restarts it on the same disk."""

import tempfile
from pathlib import Path

from harness import M, main, until
from labs import SmallLab
from staging import CONTROL, put


def stage():
    lab = SmallLab()
    lab.create({"g": ["v"]}, size=M)
    lab.split()
    assert put(lab, "a", "diverged")
    lab.lose_survivor_and_promote()
    lab.lab("start", "a")
    lab.sync()

    def can_export():
        folder = tempfile.mkdtemp(dir=lab.top)
        lab.attempt("group", "diverged", "g", "--export", folder)
        return any(b"diverged." in path.read_bytes() for path in Path(folder).rglob("*.raw"))

    assert until(can_export, 10, 0.5), "the former survivor has saved nothing"
    lab.lab("stop", "a-node-0")
    if not CONTROL:
        lab.lab("wipe", "a-node-0")
    lab.lab("start", "a-node-0")
    lab.sync()
    is_kept = bool(until(can_export, 5, 0.5))
    return not is_kept, f"the diverged data can still be exported: {is_kept}"


main(stage)
