#!/usr/bin/env python3
"""L7. The write of a host without a grant is held up on a connection that stays open. The host is replaced, the block is rewritten,
and the old write then arrives. The script of the same name in ../guests is its control."""
from hosts import *

def stage():
    lab = Lab(); lab.make()
    relay = Relay(gateway(lab, "a"))
    old = Nbd(relay.address, "v"); assert old.write(0, FIRST) == 0
    relay.held = True; old.send(1, 0, 4096, OLD)
    new = lab.nbd("b"); assert new.write(0, NEW) == 0
    relay.held = False; errno = old.reply()[1]
    is_lost = block(lab, "b") == OLD
    return is_lost, "the old write got errno %d, and %s last" % (errno, "landed" if is_lost else "did not land")
main(stage)
