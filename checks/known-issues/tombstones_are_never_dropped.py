#!/usr/bin/env python3
"""The catalog keeps a record of each purged volume, also once every copy is in sync and the group itself is gone."""

import json
from pathlib import Path

from harness import main
from labs import SmallLab, names


def stage():
    lab = SmallLab()
    volumes = names("purged-", 20)
    lab.create({"g": volumes})
    for volume in volumes:
        lab.ts("volume", "delete", volume, "--purge")
    lab.sync()
    lab.ts("group", "delete", "g")
    lab.ts("wait", "settled")
    backup = Path(lab.top, "catalog")
    lab.ts("catalog", "backup", backup)
    records = json.loads(backup.read_text())["records"]
    kept = sum(len(record["tombstone"]["deleted_volumes"]) for record in records if "tombstone" in record)
    return kept, f"the catalog still has {kept} of {len(volumes)} purged volumes"


main(stage)
