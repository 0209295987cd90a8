#!/usr/bin/env python3
"""QEMU copies out a volume that has 12 MiB in 3,000 scattered blocks, with round trips for each.
CONTROL=1 uses nbdcopy."""

from harness import K, main
from labs import Background, SmallLab
from loads import WRITE, UnixNbd
from staging import CONTROL, block


def stage():
    lab = SmallLab()
    lab.make(size="384MiB")
    path = lab.proc("a-gateway-0")["nbd_socket"]
    host = UnixNbd(path, "v")
    for first in range(0, 3000, 50):
        batch = [host.send(WRITE, number * 128 * K, 4 * K, block("data")) for number in range(first, first + 50)]
        assert not any(host.reply()[1] for _ in batch), "a write has failed"
    tool = ["nbdcopy"] if CONTROL else ["qemu-img", "convert", "-f", "raw", "-O", "raw"]
    has_ended = Background(*tool, f"nbd+unix:///v?socket={path}", f"{lab.top}/image").succeeds_within(8)
    return not has_ended, f"the copy has ended within 8 s: {has_ended}"


main(stage)
