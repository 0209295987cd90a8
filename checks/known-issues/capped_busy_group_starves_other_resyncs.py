#!/usr/bin/env python3
"""One group writes faster than the resync cap. An idle group of its node has missed what the cap carries in a second,
and stays out of sync. CONTROL=1 has the busy group write at a quarter of the cap."""

from harness import M, main, until
from labs import SmallLab
from loads import write_steadily
from staging import CONTROL


def stage():
    lab = SmallLab()
    lab.make(g="busy", v="journal", size="1TiB")
    lab.create({"idle": ["v"]})
    lab.ts("resync", "cap", "2MiB/s")
    lab.split()
    lab.fill("journal", 8)
    lab.fill("v", 2)
    write_steadily(lab.nbd("a", "journal"), M // 2 if CONTROL else 4 * M, span=16 * M)
    lab.lab("heal")
    is_back = until(lambda: lab.group("idle")["state"] == "in-sync", 25, 1)
    return not is_back, f"{lab.progress('idle')}; {lab.progress('busy')}"


main(stage)
