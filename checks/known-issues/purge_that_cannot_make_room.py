#!/usr/bin/env python3
"""A resync lacks 100 MiB. A deleted volume of 70 MiB, which it need not copy, must not be purged, since that is too little.
CONTROL=1 has it lack more than twice that volume's size."""

import time

from harness import main
from staging import CONTROL
from tight_joiner import split_lab


def stage():
    lab = split_lab({"junk": 70})
    lab.fill("v", 190 if CONTROL else 120)
    time.sleep(8)
    lab.ts("volume", "delete", "junk", "--force")
    lab.lab("heal")
    assert not lab.sync("20s", check=False), "the resync had room"
    is_back, said = lab.attempt("volume", "undelete", "junk")
    return not is_back, said


main(stage)
