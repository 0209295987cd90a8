"""Hosts that have a grant, as a virtual machine does."""

import asyncio
import functools
import socket
import subprocess
import sys
import weakref

from .lab import Lab
from .nbd import Host, Volume
from .record import Recorder

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]

# The kernel names the process that has connected a Unix socket, whoever uses it afterwards.
_CONNECTOR = """
import socket
parent = socket.socket(fileno=0)
while (order := socket.recv_fds(parent, 4096, 1))[0]:
    with socket.socket(fileno=order[1][0]) as lent:
        parent.send(bytes([lent.connect_ex(order[0])]))
"""


class Guest(Host):
    """One that `starts_cold` first ends all older grants, as libvirt's hook does. Any other takes over by its first write, once the holder or its gateway has gone."""

    def __init__(self, lab: Lab, recorder: Recorder, name: str, gateway: dict, volume: Volume, starts_cold: bool, seat: str | None) -> None:
        super().__init__(recorder, name, gateway, volume)
        self._lab, self._starts_cold = lab, starts_cold
        self._plain_name = (volume.export or volume.name) + (f"/{seat}" if seat else "")
        self._claimed: str | None = None
        self.is_post_copy = False  # Whether the first write of its handover fences a holder that is still there.

    async def _claim_once(self, address: str) -> str:
        if not self._claimed:
            handover = [] if self._starts_cold else ["--handover"] + ["--post-copy"] * self.is_post_copy
            outcome = await self._lab.run("claim", self._plain_name, "--gateway", address, *handover)
            if outcome.code:
                raise ConnectionRefusedError(outcome.stderr)
            self._claimed = outcome.stdout.strip()
        return self._claimed


class TcpGuest(Guest):
    """It shows the same grant on every connection."""

    async def dial(self) -> tuple[Streams, str]:
        export = await self._claim_once(self.gateway["nbd"])
        return (await super().dial())[0], export


class SocketGuest(Guest):
    """All its connections come from one process of its own."""

    @functools.cached_property
    def _connector(self) -> socket.socket:
        ours, theirs = socket.socketpair()
        with theirs:
            process = subprocess.Popen([sys.executable, "-S", "-c", _CONNECTOR], stdin=theirs)
        weakref.finalize(self, lambda: (process.kill(), process.wait()))
        return ours

    async def dial(self) -> tuple[Streams, str]:
        path = self.gateway["nbd_socket"]
        if self._starts_cold:
            await self._claim_once(path)
        own = socket.socket(socket.AF_UNIX)
        own.setblocking(False)
        socket.send_fds(self._connector, [path.encode()], [own.fileno()])
        if error := self._connector.recv(1)[0]:
            own.close()
            raise OSError(error, f"cannot connect to {path}")
        return await asyncio.open_unix_connection(sock=own, limit=1 << 21), self._plain_name


KINDS = {"socket": SocketGuest, "tcp": TcpGuest}
