#!/usr/bin/env python3
"""QEMU copies an empty image of 256 GiB to a new volume. It zeroes the volume piece by piece, with a round trip for
each. CONTROL=1 tells it that the volume is empty."""

import subprocess

from harness import main
from labs import Background, SmallLab
from staging import CONTROL


def stage():
    lab = SmallLab()
    lab.make(size="256GiB")
    image, volume = f"{lab.top}/image", f"nbd+unix:///v?socket={lab.proc('a-gateway-0')['nbd_socket']}"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", image, "256G"], check=True)
    options = ["--target-is-zero"] if CONTROL else []
    copy = Background("qemu-img", "convert", "-n", *options, "-O", "raw", image, volume)
    has_ended = copy.succeeds_within(8)
    return not has_ended, f"the copy has ended within 8 s: {has_ended}"


main(stage)
