#!/usr/bin/env python3
"""A guest's write is held up on a connection that stays open: in the network, or on the socket in a frozen gateway.
The guest is replaced, the block is rewritten, and the old write then arrives."""

from guests import FIRST, KIND, NEW, OLD, Guest, Lab, Relay, block, run


def stage():
    lab = Lab()
    lab.make()
    relay = Relay(lab.proc("a-gateway-0")["nbd"])
    old = Guest(lab, "a", address=relay.address)
    assert old.write(FIRST)
    relay.held = True
    if KIND == "socket":
        lab.lab("pause", "a-gateway-0")
    old.start_write(OLD)
    assert old.result(0.2) is None
    assert Guest(lab, "b").write(NEW)
    relay.held = False
    if KIND == "socket":
        lab.lab("resume", "a-gateway-0")
    answer, is_kept = old.result(), block(lab, "b") == NEW
    return answer is not False or not is_kept, f"the old write was acknowledged: {answer}; the new one is kept: {is_kept}"


run(stage)
