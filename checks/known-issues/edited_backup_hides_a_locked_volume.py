#!/usr/bin/env python3
"""The catalog is lost, and a backup that has been edited to list a volume as purged is restored while its nodes are
down. Hosts cannot open its locked snapshot. CONTROL=1 writes the backup again without that change."""

import ctypes
import json
from pathlib import Path

from harness import main, until
from labs import SmallLab
from staging import CONTROL, get, kill, put

NODES = "a-node-0", "b-node-0"


def checksum(records):
    digest = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    digest.argtypes, digest.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64
    text = json.dumps(records, sort_keys=True, separators=(",", ":")).encode()
    return f"{digest(text, len(text)):016x}"


def stage():
    lab = SmallLab("--catalog", "embedded")
    lab.make()
    assert put(lab, "a", "locked")
    lab.ts("snapshot", "create", "s", "--group", "g", "--lock-until", "1y")
    path = Path(lab.top, "backup")
    lab.ts("catalog", "backup", path)
    backup = json.loads(path.read_text())
    if not CONTROL:
        group = next(record["group"] for record in backup["records"] if "group" in record)
        group["deleted_volumes"].append([group["volumes"].pop()["spec"]["id"], "v"])
    path.write_text(json.dumps(backup | {"checksum": checksum(backup["records"])}))
    lab.lose_catalog()
    kill(lab, *NODES)
    lab.lab("start", "manager-0")
    lab.ts("catalog", "restore", path)
    for node in NODES:
        lab.lab("start", node)
    lab.sync()
    lab.attempt("catalog", "adopt")
    is_hidden = until(lambda: get(lab, "a", v="v@s", t=8) != "locked", 8)
    return is_hidden, f"hosts can read the locked snapshot: {not is_hidden}"


main(stage)
