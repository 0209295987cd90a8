#!/usr/bin/env python3
"""The clocks of the manager and of one site are almost an hour ahead. A snapshot is locked for an hour, and can be
deleted within seconds. CONTROL=1 sets only the manager's clock ahead."""

import time

from clocks import FALSE_CLOCK
from harness import main, until
from labs import SmallLab
from staging import CONTROL, start_with_shim

HOUR = 3600


def stage():
    lab = SmallLab("--catalog", "embedded")
    lab.make()
    for process in ["manager-0"] if CONTROL else ["a-node-0", "manager-0"]:
        lab.lab("stop", process)
        start_with_shim(lab, process, f"#define AHEAD {HOUR - 8}{FALSE_CLOCK}")
    lab.sync()
    lab.ts("snapshot", "create", "s", "--group", "g")
    end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + HOUR))
    lab.ts("snapshot", "lock", "s", "--group", "g", "--until", end)
    is_deleted = until(lambda: lab.attempt("snapshot", "delete", "s", "--group", "g", "--yes")[0], 16, 1)
    return is_deleted, f"a snapshot with a lock of an hour was deleted within 16 s: {bool(is_deleted)}"


main(stage)
