#!/usr/bin/env python3
"""L10. The writer of an exclusive volume is replaced while it is idle. It closes its connection, connects again and writes, as a guest
that has migrated back would. CONTROL=1 writes on the old connection."""
from hosts import *

def stage():
    lab = Lab(); lab.make(); lab.ts("volume", "set", "v", "--access", "exclusive")
    old = lab.nbd("a"); assert old.write(0, FIRST) == 0
    new = lab.nbd("b"); assert new.write(0, NEW) == 0
    if not control():
        old.send(2, 0, 0); old.close(); time.sleep(1); old = connect(lambda: lab.nbd("a"))
    errno = old.write(0, OLD)
    return errno == 0, "the replaced host's write got errno %d" % errno
main(stage)
