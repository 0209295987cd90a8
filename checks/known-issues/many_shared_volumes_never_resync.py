#!/usr/bin/env python3
"""A shard with 600 well-used shared volumes does not return to sync after a short cut. Its hosts only zero blocks,
which fills the log's record of last writes and stores no data. CONTROL=1 has each zero the same 8 blocks again and again.
It needs five cores for 100 s, and 10,000 open files at each gateway, so CI does not run it."""

import multiprocessing
import signal

from harness import main
from labs import SmallLab, names
from loads import WRITE_ZEROES, UnixNbd
from staging import CONTROL

VOLUMES, HOSTS, REQUESTS = names("v", 600), 32, 128
BLOCKS = 8 if CONTROL else REQUESTS


def use_every_volume(path, number, finished):
    """Each host is a process, so that it has a grant of its own. It stays connected until it is killed."""
    first, connections = number * len(VOLUMES) // HOSTS, []
    for volume in VOLUMES[first:] + VOLUMES[:first]:
        host = UnixNbd(path, volume)
        connections.append(host)
        for request in range(REQUESTS):
            host.send(WRITE_ZEROES, (number * REQUESTS + request % BLOCKS) * 4096, 4096)
        host.rx(REQUESTS * 16)
    finished.release()
    signal.pause()


def stage():
    lab = SmallLab(journal="256MiB")
    lab.create({"g": VOLUMES}, "--access", "shared")
    assert lab.group()["shards"] == 1
    fork = multiprocessing.get_context("fork")
    finished = fork.Semaphore(0)
    try:
        for number in range(HOSTS):
            path = lab.proc(f"{'ab'[number % 2]}-gateway-0")["nbd_socket"]
            fork.Process(target=use_every_volume, args=(path, number, finished)).start()
        assert all(finished.acquire(timeout=200) for _ in range(HOSTS)), "the hosts did not finish"
        lab.split()
        lab.lab("heal")
        is_back = lab.sync("30s", check=False)
    finally:
        for host in fork.active_children():
            host.kill()
    refusals = lab.log("a-node-0").count("a log is too long")
    return refusals and not is_back, f"in sync: {is_back}; {refusals} seals were refused as too long"


main(stage)
