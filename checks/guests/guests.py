"""What these scripts add to those of the known issues: guests that have a grant, and a run for each kind of them."""

import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "known-issues"))

from harness import Lab, main, until
from hosts import FIRST, NEW, OLD, Qemu, Relay, block, connect, strict

__all__ = ["FIRST", "KIND", "NEW", "OLD", "REFUSAL", "Guest", "Lab", "Relay", "block", "connect", "run", "strict", "until"]

KIND = os.environ.get("GUESTS", "socket")
# Seconds within which a request fails. QEMU holds it for 60 while its handshakes are refused.
REFUSAL = 75
_STARTED: list["Guest"] = []


class Guest(Qemu):
    """One qemu-io, with the options of a guest's disk. On the socket it needs nothing more. Over TCP it claims a grant.
    With GUESTS=anonymous it has none, and most scripts should fail. One that `replaces` a guest which is still connected makes a claim."""

    def __init__(self, lab: Lab, site: str, seat: str = "", address: str = "", replaces: bool = False) -> None:
        gateway, export = lab.proc(f"{site}-gateway-0"), f"v/{seat}" if seat and KIND != "anonymous" else "v"
        host, port = (address or gateway["nbd"]).rsplit(":", 1)
        server = f"server.type=inet,server.host={host},server.port={port}"
        if KIND == "socket":
            server = f"server.type=unix,server.path={gateway['nbd_socket']}"
            if replaces:
                lab.run("claim", export, "--gateway", gateway["nbd_socket"])
        elif KIND == "tcp":
            export = lab.run("claim", export, "--gateway", gateway["nbd"]).stdout.strip()
        options = f"driver=nbd,{server},export={export},reconnect-delay=60"
        pipe = subprocess.PIPE
        self.p = subprocess.Popen(["qemu-io", "--image-opts", options], stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, bufsize=0)
        _STARTED.append(self)
        prompt = self.p.stdout.read(4096)
        assert prompt == b"qemu-io> ", prompt

    def write_at(self, offset: int, data: bytes, patience: float = 30) -> bool | None:
        self.p.stdin.write(b"write -P %d %d 4k\n" % (data[0], offset))
        return self.result(patience)

    def reads(self, offset: int, data: bytes, patience: float = 30) -> bool | None:
        """Whether the block can be read, and has this data. None if there is no answer in time."""
        self.p.stdin.write(b"read -P %d %d 4k\n" % (data[0], offset))
        return self.result(patience)


def run(stage: Callable[[], tuple[bool, str]]) -> None:
    def stage_and_stop_guests() -> tuple[bool, str]:
        try:
            return stage()
        finally:
            for guest in _STARTED:
                guest.kill()

    main(stage_and_stop_guests)
