#!/usr/bin/env python3
"""L4. The start of a survivor's index cannot be read for ten seconds while the rest of its disk works, and a checkpoint needs it meanwhile.
The blocks under that page are given up, although it can be read again afterwards. CONTROL=1 fails only one read."""
from staging import *
from faultshim import Shim
import errno

def stage():
    lab = Lab(); lab.make(); shim = Shim(lab); lab.lab("kill", "a-node-0"); shim.start("a-node-0"); lab.sync()
    lab.lab("kill", "b"); assert put(lab, "a", "alone", 512 * M)
    host, data = lab.nbd("a"), os.urandom(M); assert host.write(0, data) == 0; time.sleep(5)
    shim.arm("read", "index", errno.EIO, times=1 if CONTROL else 1 << 30, at=(0, M))
    assert host.write(0, data[:4096]) == 0
    assert until(shim.hits, 15), "no read was failed"
    time.sleep(10); shim.disarm()
    if not lab.alive("a-node-0"): lab.lab("start", "a-node-0")
    assert put(lab, "a", "again", 600 * M)
    lost = sum(host.read(at, 4096) != data[at:at + 4096] for at in range(0, M, 4096))
    return lost > 0, "%d of 256 acknowledged blocks cannot be read" % lost
main(stage)
