#!/usr/bin/env python3
"""qemu-io makes one write of 32 MiB over TCP, which takes 2.8 s on a link of 100 Mb/s. The four nodes are restarted cleanly meanwhile, in turn.
CONTROL=1 restarts none."""
from hosts import *
def stage():
    lab = Lab("--nodes-per-site", 2, "--bandwidth", "100Mbit"); lab.make("--copies-per-site", 2)
    data = lab.top + "/data"; open(data, "wb").write(os.urandom(32 * M))
    command = ["qemu-io", "-f", "raw", "-c", "sleep 200", "-c", "write -s %s 0 32M" % data, "nbd://%s/v" % gateway(lab, "a")]
    qemu = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True); time.sleep(.5)
    for node in [] if control() else ["a-node-0", "a-node-1", "b-node-0", "b-node-1"]:
        lab.term(node); time.sleep(.1); lab.lab("start", node); lab.sync()
    out = qemu.communicate(timeout=60)[0]
    assert "wrote" in out or "write failed" in out, out
    return "write failed" in out, out.splitlines()[0]
main(stage)
