#!/usr/bin/env python3
"""The upgrade from 0.3 keeps guests stopped until `wait in-sync` passes. That waits for the moves between lanes, although
every group is in sync. Nodes of one lane stand for 0.3 here. CONTROL=1 leaves them with one lane, so that nothing moves."""

from harness import M, main, until
from labs import SmallLab, names
from staging import CONTROL


def stage():
    lab = SmallLab()
    volumes = names("v", 16)
    lab.create({volume: [volume] for volume in volumes}, size=8 * M)
    for volume in volumes:
        lab.fill(volume, 2)
    # The cap stands for groups that take minutes to copy.
    lab.ts("resync", "cap", "64KiB/s")
    lab.lab("down")
    lab.lab("up", "--detach", "--lanes", 1 if CONTROL else 4)

    def all_are_in_sync():
        return all(group["state"] == "in-sync" for group in lab.report("status")["groups"])

    def refusal():
        has_passed, said = lab.attempt("wait", "in-sync", "--timeout", "10s")
        return None if has_passed else said

    assert until(all_are_in_sync)
    said = until(refusal, 20)
    return said and all_are_in_sync(), said or "`wait in-sync` kept passing"


main(stage)
