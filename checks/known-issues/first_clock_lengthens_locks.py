#!/usr/bin/env python3
"""The manager's clock is 300 days behind when the first group is made. Long after that is mended, a restore of the catalog
brings back a lock that had ended. CONTROL=1 starts with the right time."""

from clocks import FALSE_CLOCK
from harness import main, until
from labs import SmallLab
from staging import CONTROL, start_with_shim


def stage():
    lab = SmallLab("--catalog", "embedded")
    lab.lab("stop", "manager-0")
    start_with_shim(lab, "manager-0", f"#define AHEAD {0 if CONTROL else -300 * 86400}{FALSE_CLOCK}")
    lab.make()
    lab.restart("manager-0")
    lab.sync()
    lab.ts("snapshot", "create", "s", "--group", "g", "--lock-until", "5s")
    assert until(lambda: not lab.report("snapshot", "list")["snapshots"][0].get("locked_until"))
    lab.ts("volume", "create", "w", "--group", "g", "--size", "1MiB")
    lab.ts("catalog", "backup", lab.top + "/saved")
    lab.lose_catalog()
    lab.lab("start", "manager-0")
    lab.ts("catalog", "restore", lab.top + "/saved")
    is_deleted = until(lambda: lab.attempt("snapshot", "delete", "s", "--group", "g", "--yes")[0], 10, 1)
    return not is_deleted, f"a snapshot whose lock had ended could be deleted: {bool(is_deleted)}"


main(stage)
