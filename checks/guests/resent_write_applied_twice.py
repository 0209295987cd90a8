#!/usr/bin/env python3
"""A gateway crashes with a guest's write to a shared volume in flight, and the write commits. A guest at the other site reads it,
and writes the block. The gateway restarts, and QEMU sends the first write again."""

import os
import signal
import time

from guests import FIRST, NEW, OLD, Guest, Lab, block, run


def stage():
    lab = Lab()
    lab.make()
    lab.ts("volume", "set", "v", "--access", "shared")
    first, other = Guest(lab, "a", seat="first"), Guest(lab, "b", seat="other")
    assert first.write(FIRST)
    node, gateway = lab.proc("b-node-0")["pid"], lab.proc("a-gateway-0")["pid"]
    os.kill(node, signal.SIGSTOP)  # It holds the write in flight for long enough to be hit.
    first.start_write(OLD)
    time.sleep(0.2)
    os.kill(gateway, signal.SIGKILL)
    os.kill(node, signal.SIGCONT)
    time.sleep(0.5)
    assert other.reads(0, OLD) and other.write(NEW) and other.reads(0, NEW)
    assert first.result(5) is None
    lab.lab("start", "a-gateway-0")
    answer = first.result(40)
    assert answer is not None
    is_kept = block(lab, "b") == NEW
    return not is_kept, f"the repeated write was acknowledged: {answer}; the other guest's is kept: {is_kept}"


run(stage)
