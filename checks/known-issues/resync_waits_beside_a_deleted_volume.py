#!/usr/bin/env python3
"""A resync lacks 90 MiB. A deleted volume of 60, which was overwritten during the cut, is kept although its purge would
make that room. CONTROL=1 purges it by hand."""

import time

from harness import main
from staging import CONTROL
from tight_joiner import split_lab


def stage():
    lab = split_lab({"junk": 60, "v": 110})
    lab.fill("junk", 60)
    lab.fill("v", 50)
    time.sleep(8)
    lab.ts("volume", "delete", "junk", "--force")
    if CONTROL:
        lab.ts("volume", "purge", "junk", "--yes")
    lab.lab("heal")
    has_ended = lab.sync("20s", check=False)
    return not has_ended, f"the resync has ended: {bool(has_ended)}"


main(stage)
