#!/usr/bin/env python3
"""A guest is moved to the survivor, which is then lost. `volume unfence` is run before the promotion, and the host that it was
meant for is still refused. CONTROL=1 promotes first."""
from hosts import *


def stage():
    lab = Lab()
    lab.make(size="16MiB")
    lab.ts("volume", "set", "v", "--access", "exclusive")
    first = Qemu(gateway(lab, "b"))
    assert first.write(FIRST)
    lab.lab("cut", "a", "b")
    time.sleep(3)
    first.kill()
    moved = Qemu(gateway(lab, "a"))
    assert moved.write(FIRST)
    time.sleep(3)
    lab.lab("power-loss", "a")
    moved.kill()
    promote = lambda: lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss", check=False).returncode == 0
    steps = [lambda: lab.ts("volume", "unfence", "v", check=False), lambda: until(promote, 40, 1)]
    for step in reversed(steps) if control() else steps:
        assert step()
        time.sleep(2)
    errno = connect(lambda: lab.nbd("b")).write(0, NEW)
    return errno, "the first write at b got errno %d" % errno


main(stage)
