#!/usr/bin/env python3
"""100 clients connect to a shared volume and close, with no fault. The volume is made exclusive.
Their gateway should accept the next connection. CONTROL=1 has 10 clients."""
from hosts import *

def client(a, source):
    plain = socket.create_connection; socket.create_connection = lambda to, t: plain(to, t, source_address=(source, 0))
    try: return Nbd(a, "v")
    finally: socket.create_connection = plain
def leave(c): c.send(2, 0, 0); c.s.recv(1); c.close()
def write(a):
    c = client(a, "127.0.0.1"); e = c.write(0, NEW); leave(c); return e

def go():
    lab = Lab(); lab.make(size="1MiB"); a, b = gateway(lab, "a"), gateway(lab, "b"); assert write(a) == 0
    for c in [client(a, "127.0.1.%d" % (i + 1)) for i in range(10 if control() else 100)]: leave(c)
    time.sleep(3); lab.ts("volume", "set", "v", "--access", "exclusive"); assert write(b) == 0
    start = now()
    try: leave(client(a, "127.0.1.1"))
    except OSError as e:
        if "no current copy" not in str(e): raise
        return True, "the handshake was refused after %.1f s" % (now() - start)
    return False, "the handshake took %.1f s" % (now() - start)
main(go)
