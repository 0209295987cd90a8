#!/usr/bin/env python3
"""L7. Two connections are writing a shared volume, as with multipath. One is cut off and closed with a write unanswered, and the other
rewrites the block. The cut heals, and the host's kernel delivers the old write. CONTROL=1 rewrites the block through a new connection."""
from hosts import *

def stage():
    lab = Lab(); lab.make()
    new = lab.nbd("b"); assert new.write(0, FIRST) == 0
    old = lab.nbd("a"); assert old.write(0, FIRST) == 0
    leave_during_cut(old)
    if control(): new = lab.nbd("b")
    assert new.write(0, NEW) == 0
    sever(old, False)
    is_lost = bool(until(lambda: new.read(0, 4096) == OLD, 10))
    return is_lost, "the closed connection's write %s last" % ("landed" if is_lost else "did not land")
main(stage)
