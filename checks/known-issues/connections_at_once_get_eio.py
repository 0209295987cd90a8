#!/usr/bin/env python3
"""EIO WITH NO FAULT. 300 clients connect to one volume at once over TCP, and each writes one block as soon as it has connected.
With CONTROL=1 none writes before all have connected."""
from hosts import *

CLIENTS = 300

def f():
    L = Lab(); L.make(); time.sleep(2)
    address, connected, errors, kept = gateway(L, "a"), threading.Barrier(CLIENTS), [], []
    def client(n):
        c = Nbd(address, "v"); kept.append(c)
        if control(): connected.wait(60)
        errors.append(c.write(n * 4096, NEW))
    threads = [threading.Thread(target=client, args=(n,)) for n in range(CLIENTS)]
    [t.start() for t in threads]; [t.join() for t in threads]
    assert len(errors) == CLIENTS, "only %d writes were answered" % len(errors)
    return any(errors), "%d of %d writes failed" % (sum(map(bool, errors)), CLIENTS)
main(f)
