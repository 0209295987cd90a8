#!/usr/bin/env python3
"""A guest is replaced while it is idle. Its gateway is restarted cleanly, so that it connects again, and it writes."""

from guests import FIRST, NEW, OLD, REFUSAL, Guest, Lab, block, run


def stage():
    lab = Lab()
    lab.make()
    old = Guest(lab, "a")
    assert old.write(FIRST)
    new = Guest(lab, "b", replaces=True)
    assert new.write(NEW)
    lab.term("a-gateway-0")
    lab.lab("start", "a-gateway-0")
    assert block(lab, "a") == NEW
    answer, is_kept = old.write_at(0, OLD, REFUSAL), block(lab, "b") == NEW
    assert answer is not None
    return answer or not is_kept or not new.write(NEW), f"the old write was acknowledged: {answer}; the new one is kept: {is_kept}"


run(stage)
