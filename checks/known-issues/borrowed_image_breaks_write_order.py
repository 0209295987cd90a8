#!/usr/bin/env python3
"""L22. Site a loses one shard and leaves. Site b writes A to the other shard and then B to the first, and loses its only copy of A. A promotion that
the operator has told to accept older images then joins what is left, which holds B without A. CONTROL=1 loses no second node."""
from staging import *

def stage():
    lab = Lab("--nodes-per-site", "2"); lab.ts("group", "create", "g", "--prefer", "a", "--shards", "2")
    for v in "vw": lab.ts("volume", "create", v, "--group", "g", "--size", "1GiB")
    lab.sync(); node = {(c["site"], c["shard"]): c["node"] for c in lab.group()["copies"]}
    kill(lab, node["a", 0]); assert until(lambda: "carries on alone" in lab.ts("events").stdout, 30)
    assert put(lab, "b", "A", v="w") and put(lab, "b", "B", v="v")
    if not CONTROL:
        kill(lab, node["b", 1])
        promote = lambda: lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss", "--accept-older-image", check=False).returncode == 0
        assert until(promote, 30, 1)
    a, b = (get(lab, "b", v=v, t=30) for v in "wv"); assert None not in (a, b)
    return b == "B" and a != "A", "the group holds B: %s, and A: %s" % (b == "B", a == "A")
main(stage)
