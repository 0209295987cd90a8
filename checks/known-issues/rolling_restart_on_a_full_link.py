#!/usr/bin/env python3
"""Writes of 12 MiB fill a link of 20 Mb/s, while the four nodes of a group are restarted cleanly in turn, with `wait in-sync` between them.
Another host reads one block meanwhile. CONTROL=1 restarts none."""
from hosts import *
def stage():
    lab = Lab("--nodes-per-site", 2, "--bandwidth", "20Mbit", "--compress", "false"); lab.make("--copies-per-site", 2)
    data = lab.top + "/data"; open(data, "wb").write(os.urandom(12 * M))
    command = ["qemu-io", "-f", "raw", *["-c", "write -s %s 0 12M" % data] * 8, "nbd://%s/v" % gateway(lab, "a")]
    reader, failed, ended = lab.nbd("a"), [], threading.Event()
    def read():
        while not ended.wait(.2):
            if reader.read(64 * M, 4 * K) is None: failed.append(now())
    thread = threading.Thread(target=read, daemon=True); thread.start()
    qemu = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL); end = now() + 30; time.sleep(.4)
    try:
        for node in [] if control() else ["a-node-0", "a-node-1", "b-node-0", "b-node-1"] * 8:
            if failed or now() > end: break
            lab.term(node); time.sleep(.1); lab.lab("start", node); lab.sync()
        until(lambda: failed, max(end - now(), 0)); ended.set(); thread.join(15)
    finally:
        qemu.kill(); qemu.wait()
    return bool(failed), "%d reads got an error" % len(failed)
main(stage)
