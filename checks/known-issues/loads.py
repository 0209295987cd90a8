"""Hosts that write in bursts, at a steady rate, or as fast as they are answered."""

import contextlib
import itertools
import os
import socket
import struct
import threading
import time

from harness import K, M, Nbd, now
from labs import Background

WRITE, WRITE_ZEROES = 1, 6


class UnixNbd(Nbd):
    """A connection by a gateway's Unix socket, which has the grant of this process."""

    def __init__(self, path, volume):
        self.n, self.lens = 0, {}
        self.s = socket.socket(socket.AF_UNIX)
        self.s.connect(path)
        self.s.settimeout(30)
        self.rx(18)
        flags, export_name = 3, 1
        self.s.sendall(struct.pack(">I8sII", flags, b"IHAVEOPT", export_name, len(volume)) + volume.encode())
        self.rx(10)


def fio(path, volumes, *options):
    """Runs a job of fio on each volume for a minute, by the Unix socket at `path`."""
    jobs = [word for volume in volumes for word in (f"--name={volume}", f"--uri=nbd+unix:///{volume}?socket={path}")]
    return Background("fio", "--thread", "--ioengine=nbd", "--time_based", "--runtime=60", *options, *jobs)


def burst(host, count, size):
    """Queues `count` writes at once, and returns how many fail."""
    for number in range(count):
        host.send(WRITE, number * size, size, os.urandom(size))
    return sum(host.reply()[1] != 0 for _ in range(count))


def write_steadily(host, rate, span=1024 * M):
    """Writes `rate` bytes a second in the background, round and round the first `span` bytes."""

    def write():
        began, size = now(), 64 * K
        for written in itertools.count(step=size):
            time.sleep(max(0, began + written / rate - now()))
            host.write(written % span, os.urandom(size))

    _until_disconnected(write)


def keep_in_flight(host, depth, size):
    """Keeps `depth` writes unanswered in the background."""

    def write():
        for number in itertools.count():
            if number >= depth:
                host.reply()
            host.send(WRITE, number * size % (4 * M), size, os.urandom(size))

    _until_disconnected(write)


def _until_disconnected(write):
    def run():
        with contextlib.suppress(OSError, EOFError):
            write()

    threading.Thread(target=run, daemon=True).start()
