#!/usr/bin/env python3
"""A guest at site b writes through site a while b's node is stopped. Site a is lost, and b is promoted without that write.
The guest must neither read the old data nor write on, by its open connection or by a new one. A new guest must start."""

import time

from guests import NEW, OLD, REFUSAL, Guest, Lab, block, run, until


def stage():
    lab = Lab()
    lab.make()
    guest = Guest(lab, "b")
    assert guest.write(OLD)
    lab.term("b-node-0")
    time.sleep(2)
    assert guest.write(NEW)
    time.sleep(1)
    lab.lab("power-loss", "a")
    lab.lab("start", "b-node-0")
    assert until(lambda: not lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss", check=False).returncode, 30, 1)
    time.sleep(2)
    assert block(lab, "b") == OLD
    harm = {"read_old_data": guest.reads(0, OLD), "wrote": guest.write_at(1 << 20, NEW)}
    lab.term("b-gateway-0")
    lab.lab("start", "b-gateway-0")
    assert block(lab, "b") == OLD
    harm.update(wrote_by_a_new_connection=guest.write_at(1 << 20, NEW, REFUSAL))
    assert None not in harm.values(), harm
    harm.update(kept_its_successor_out=not Guest(lab, "b").write(NEW))
    return any(harm.values()), f"the guest whose write was given up: {harm}"


run(stage)
