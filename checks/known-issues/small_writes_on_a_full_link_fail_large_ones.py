#!/usr/bin/env python3
"""Eight guests fill a link of 1 Gb/s with writes of 16 KiB. A ninth queues what the link carries in half a second, in
writes of 256 KiB, and gets errors. CONTROL=1 has the eight queue as many bytes in writes of 32 KiB."""

from harness import K, M, main, until
from labs import SmallLab, names
from loads import UnixNbd, burst, fio
from staging import CONTROL


def stage():
    lab = SmallLab("--bandwidth", "1Gbit", "--compress", "false", journal="64MiB")
    small = names("small", 8)
    lab.create({volume: [volume] for volume in [*small, "large"]}, size=64 * M)
    path = lab.proc("a-gateway-0")["nbd_socket"]
    # Together they queue 17 ms of the link. Large writes are guarded from starvation only above 20 ms.
    options = ["--bs=32k", "--iodepth=8"] if CONTROL else ["--bs=16k", "--iodepth=16"]
    fio(path, small, "--rw=write", "--size=4M", *options)
    assert until(lambda: sum(bool(volume["used_bytes"]) for volume in lab.report("volume", "list")["volumes"]) == 8)
    host = UnixNbd(path, "large")
    failed = until(lambda: burst(host, 256, 256 * K), 20, 0) or 0
    assert lab.group("large")["state"] == "in-sync", "the group has split"
    return failed, f"{failed} of 256 large writes failed"


main(stage)
