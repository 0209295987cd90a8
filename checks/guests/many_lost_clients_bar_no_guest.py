#!/usr/bin/env python3
"""40 clients lose their connections to a volume of a promoted group, at one gateway. A guest writes it exclusively at the other.
Each new guest of the first gateway must be able to write, with no command."""

import functools
import socket
import struct
import time

from guests import NEW, OLD, Guest, Lab, run, until


def write_and_end(lab: Lab, site: str) -> bool | None:
    guest = Guest(lab, site)
    answer = guest.write(NEW)
    guest.kill()
    return answer


def stage():
    lab = Lab()
    lab.ts("group", "create", "g", "--prefer", "a")
    lab.sync()
    lab.lab("kill", "b-node-0")
    time.sleep(3)
    lab.lab("kill", "a-node-0")
    lab.lab("start", "b-node-0")
    assert until(lambda: not lab.ts("group", "promote", "g", "--site", "b", "--accept-data-loss", check=False).returncode, 30, 1)
    lab.lab("start", "a-node-0")
    lab.sync("30s")
    lab.ts("volume", "create", "v", "--group", "g", "--size", "1MiB")
    lost, plain = [], socket.create_connection
    for number in range(1, 41):
        socket.create_connection = functools.partial(plain, source_address=(f"127.0.1.{number}", 0))
        lost.append(lab.nbd("a"))
    socket.create_connection = plain
    assert not any(client.write(0, OLD) for client in lost)
    for client in lost:
        client.s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.close()
    time.sleep(2)
    lab.ts("volume", "set", "v", "--access", "exclusive")
    answers = [write_and_end(lab, site) for site in "baaaaa"]
    return not all(answers), f"the new guests' writes were acknowledged: {answers}"


run(stage)
