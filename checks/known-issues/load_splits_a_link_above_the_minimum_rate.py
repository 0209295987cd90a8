#!/usr/bin/env python3
"""Four hosts each keep one write in flight on a link of nearly twice the minimum rate, and their group splits.
CONTROL=1 gives the nodes one lane."""

from harness import K, main, until
from labs import SmallLab, names
from loads import keep_in_flight
from staging import CONTROL


def stage():
    lab = SmallLab("--bandwidth", "4Mbit", lanes=1 if CONTROL else 4)
    volumes = names("v", 4)
    lab.create({"g": volumes})
    for volume in volumes:
        keep_in_flight(lab.nbd("b", volume), 1, 256 * K)

    def splits():
        events = lab.report("events", "--kind", "arbitration")["events"]
        return [event["message"] for event in events if "alone" in event["message"]]

    seen = until(splits, 30, 1)
    return seen, seen[0] if seen else "the group did not split"


main(stage)
