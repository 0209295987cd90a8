#!/usr/bin/env python3
"""L23. A survivor and its witness are cut off from the other site, the standby witness and the manager. The operator says that the
survivor is off, which is false, and promotes the other site. CONTROL=1 switches the survivor off."""
from staging import *

def stage():
    lab = Lab("--witnesses", "2"); lab.make(); assert put(lab, "a", "old")
    lab.lab("cut", "a", "b"); assert put(lab, "a", "survivor"); time.sleep(1)
    for pair in ("a", "witness-1"), ("a", "manager-0"), ("b", "witness-0"), ("manager-0", "witness-0"): lab.lab("cut", *pair)
    if CONTROL: lab.lab("power-loss", "a-node-0")
    promote = lambda: lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss", check=False).returncode == 0
    if not until(promote, 15, 1): return False, "the promotion was refused"
    assert put(lab, "b", "promoted")
    got = get(lab, "a", t=3)
    return got not in ("promoted", None), "site a read %r after site b had acknowledged 'promoted'" % got
main(stage)
