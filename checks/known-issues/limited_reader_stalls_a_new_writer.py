#!/usr/bin/env python3
"""nbdcopy queues 16 s of reads under a limit. Another host connects at the same gateway, and its first write waits for
them all. CONTROL=1 has it connect before nbdcopy starts."""

from harness import K, main, now, until
from labs import Background, SmallLab
from loads import UnixNbd
from staging import CONTROL, block


def seconds(request):
    began = now()
    assert request(), "a request has failed"
    return now() - began


def stage():
    lab = SmallLab()
    lab.make()
    path = lab.proc("a-gateway-0")["nbd_socket"]
    lab.ts("volume", "limit", "v", "--bandwidth", "4MiB/s")
    early = UnixNbd(path, "v")

    def is_held_up(size):
        return seconds(lambda: early.read(0, size)) > 0.2

    assert until(lambda: is_held_up(2048 * K), 10, 0), "the limit does not hold"
    queue = "--connections=4", "--threads=4", "--requests=64", f"--request-size={256 * K}"
    Background("nbdcopy", "--no-extents", *queue, f"nbd+unix:///v?socket={path}", "null:")
    assert until(lambda: is_held_up(4 * K) and is_held_up(4 * K), 10, 0), "nbdcopy has queued nothing"
    writer = early if CONTROL else UnixNbd(path, "v")
    took = seconds(lambda: writer.write(0, block("first")) == 0)
    return took > 8, f"the first write took {took:.1f} s"


main(stage)
