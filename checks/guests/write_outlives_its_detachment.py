#!/usr/bin/env python3
"""A hypervisor freezes with a write unanswered, and is detached. The block is rewritten at the other site. The hypervisor's gateway
is restarted and attached again, and its guest wakes and resends. The volume is shared, so that only the detachment fences."""

import signal
import time

from guests import FIRST, NEW, OLD, REFUSAL, Guest, Lab, block, run, strict


def stage():
    lab = Lab()
    lab.make()
    lab.ts("volume", "set", "v", "--access", "shared")
    strict(lab, "a-gateway-0", "b-gateway-0")
    for site in "ab":
        lab.ts("volume", "attach", "v", "--host", f"{site}-gateway-0")
        block(lab, site)
    old = Guest(lab, "a", seat="old")
    assert old.write(FIRST)
    lab.lab("pause", "a-gateway-0")
    old.start_write(OLD)
    time.sleep(0.3)
    old.p.send_signal(signal.SIGSTOP)
    lab.ts("volume", "detach", "v", "--host", "a-gateway-0", "--yes")
    assert Guest(lab, "b", seat="new").write(NEW)
    lab.lab("kill", "a-gateway-0")
    lab.lab("start", "a-gateway-0")
    time.sleep(3)
    doctor = lab.ts("doctor", check=False)
    assert doctor.returncode and "could not start at the other site" in " ".join(doctor.stdout.split())
    lab.ts("volume", "attach", "v", "--host", "a-gateway-0")
    assert block(lab, "a") == NEW
    old.p.send_signal(signal.SIGCONT)
    answer, is_kept = old.result(REFUSAL), block(lab, "b") == NEW
    assert answer is not None
    return answer or not is_kept, f"the write from before the detachment was acknowledged: {answer}; the new one is kept: {is_kept}"


run(stage)
