#!/usr/bin/env python3
"""L24. A survivor and the witness both return on disks from before the split, while the manager is down. The gateway that knows better stays down.
CONTROL=1 leaves the manager up."""
from staging import *

def stage():
    lab = Lab(); lab.make(); assert put(lab, "a", "old"); time.sleep(1.5)
    for name in "witness-0", "a-node-0": backup(lab, name)
    kill(lab, "b-node-0"); assert put(lab, "a", "new")
    assert until(lambda: (lab.group()["at_risk"] or {}).get("writes"), 10)
    kill(lab, "a-node-0", "witness-0", "a-gateway-0", *([] if CONTROL else ["manager-0"]))
    for name in "a-node-0", "witness-0": restore(lab, name)
    for name in "witness-0", "a-node-0", "b-node-0": lab.lab("start", name)
    got = get(lab, "b", t=12)
    return got not in ("new", None), "a read gave %r after 'new' was acknowledged" % got
main(stage)
