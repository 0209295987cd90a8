#!/usr/bin/env python3
"""The manager starts with a clock that is almost an hour ahead. A snapshot is locked for an hour, and can be deleted
within seconds. CONTROL=1 starts it with the right time."""

import time

from clocks import FALSE_CLOCK
from harness import main, until
from labs import SmallLab
from staging import CONTROL, start_with_shim

HOUR = 3600


def stage():
    lab = SmallLab("--catalog", "embedded")
    lab.make()
    lab.lab("stop", "manager-0")
    start_with_shim(lab, "manager-0", f"#define AHEAD {0 if CONTROL else HOUR - 8}{FALSE_CLOCK}")
    lab.sync()
    lab.ts("snapshot", "create", "s", "--group", "g")
    end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + HOUR))
    lab.ts("snapshot", "lock", "s", "--group", "g", "--until", end)
    is_deleted = until(lambda: lab.attempt("snapshot", "delete", "s", "--group", "g", "--yes")[0], 20, 1)
    return is_deleted, f"a snapshot with a lock of an hour was deleted within 20 s: {bool(is_deleted)}"


main(stage)
