#!/usr/bin/env python3
"""L24. A survivor and the witness both return on disks from after the split, but before the survivor's last writes.
The manager is down, and the gateway's folder goes back too, so no process remembers those writes. The other site's node returns, and vouches.
CONTROL=1 leaves the witness its disk."""
from staging import *

def stage():
    lab = Lab(); lab.make(); kill(lab, "b-node-0"); assert put(lab, "a", "old"); time.sleep(1.5)
    for name in "witness-0", "a-node-0", "a-gateway-0": backup(lab, name)
    kill(lab, "manager-0"); assert put(lab, "a", "new")
    kill(lab, "a-node-0", "witness-0", "a-gateway-0")
    for name in ["a-node-0", "a-gateway-0"] + ([] if CONTROL else ["witness-0"]): restore(lab, name)
    for name in "witness-0", "a-node-0", "a-gateway-0", "b-node-0": lab.lab("start", name)
    got = get(lab, "a", t=60)
    return got not in ("new", None), "a read gave %r after 'new' was acknowledged" % got
main(stage)
