#!/usr/bin/env python3
"""40 clients lose their connections to a volume of a promoted group, at one gateway. A host writes it exclusively at the other.
After `volume unfence`, each new client of the first gateway should be able to write. CONTROL=1 leaves out the promotion."""
from hosts import *

def client(a, source):
    plain = socket.create_connection; socket.create_connection = lambda to, t: plain(to, t, source_address=(source, 0))
    try: return Nbd(a, "v")
    finally: socket.create_connection = plain
def write(a, source):
    c = client(a, source); e = c.write(0, NEW); c.send(2, 0, 0); c.s.recv(1); c.close(); return e

def go():
    lab = Lab(); lab.ts("group", "create", "g", "--prefer", "a"); lab.sync(); a, b = gateway(lab, "a"), gateway(lab, "b")
    if not control():
        lab.lab("kill", "b-node-0"); time.sleep(3); lab.lab("kill", "a-node-0"); lab.lab("start", "b-node-0")
        assert until(lambda: lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss", check=False, timeout=30).returncode == 0, 30, 1)
        lab.lab("start", "a-node-0"); lab.sync("30s")
    lab.ts("volume", "create", "v", "--group", "g", "--size", "1MiB"); time.sleep(1)
    lost = [client(a, "127.0.1.%d" % (i + 1)) for i in range(40)]
    assert not any(c.write(0, OLD) for c in lost)
    for c in lost: c.s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)); c.close()
    time.sleep(2); lab.ts("volume", "set", "v", "--access", "exclusive"); time.sleep(1)
    assert write(b, "127.0.0.1") == 0
    errors = []
    while len(errors) < 5 and all(errors):
        lab.ts("volume", "unfence", "v"); errors.append(write(a, "127.0.3.%d" % (len(errors) + 1))); time.sleep(.3)
    return any(errors), "the errors of the new clients' writes, each after an unfence: %s" % errors
main(go)
