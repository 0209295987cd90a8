"""Takes, reads and deletes snapshots of group g, and records what they held."""

import asyncio
import contextlib
import itertools
import struct
from dataclasses import replace
from typing import Any

from .nbd import _CHUNK_STATUS, _COMMANDS, _REQUEST, _REQUEST_MAGIC, Host, Volume
from .record import Recorder
from .sectors import MIB, SECTOR
from .stage import PATIENCE, Stage

MOST_KEPT = 4


class ReadsOfSnapshot:
    """Stands in for the recorder, so that these reads do not count as reads of the volume."""

    def __init__(self, recorder: Recorder, name: str) -> None:
        self.now, self.add, self.request_ids, self._name = recorder.now, recorder.add, recorder.request_ids, name

    def add_request(self, request: dict[str, Any]) -> None:
        if request["result"] == "ok":
            fields = {key: request[key] for key in ("volume", "site", "start", "saw")}
            self.add("snapshot-read", name=self._name, t=request["t1"], **fields)


class Snapshots:
    def __init__(self, s: Stage) -> None:
        self.s, self._numbers = s, itertools.count()
        self.kept: list[str] = []
        self._volumes = [volume for volume in s.volumes.values() if volume.group == "g" and volume.loaded]

    async def take(self, expect: str | None = None) -> None:
        name, t0 = f"s{next(self._numbers)}", self.s.recorder.now()
        outcome = await self.s.command("snapshot", "create", name, "--group", "g", expect=expect, timeout=60 if expect else 5)
        self.s.recorder.add("snapshot", name=name, ok=not outcome.code, t0=t0, t1=self.s.recorder.now())
        if not outcome.code:
            self.kept.append(name)
        await self.read(name, self.s.rng.choice("ab"))

    async def churn(self) -> None:
        """Takes one, and deletes any other if there are too many. Either may fail."""
        await self.take()
        if len(self.kept) > MOST_KEPT:
            name = self.kept.pop(self.s.rng.randrange(len(self.kept)))
            await self.s.command("snapshot", "delete", name, "--group", "g", expect=None, timeout=5)

    async def must_read(self, sites: str) -> None:
        """Each snapshot that was confirmed, and not deleted, can be read whole."""
        for name, site in itertools.product(self.kept, sites):
            deadline = self.s.recorder.now() + PATIENCE
            while not (is_whole := await self.read(name, site)) and self.s.recorder.now() < deadline:
                await asyncio.sleep(0.2)
            self.s.observe(f"snapshot {name} can be read whole at site {site}", is_whole, True)
        for (older, newer), site, volume in itertools.product(itertools.combinations(self.kept, 2), sites, self._volumes):
            await asyncio.wait_for(self._read_bitmap(older, newer, site, volume), 30)

    def _host(self, name: str, site: str, volume: Volume) -> Host:
        export = replace(volume, export=f"{volume.name}@{name}")
        return Host(ReadsOfSnapshot(self.s.recorder, name), "snapshot-reader", self.s.gateway(site), export)

    async def read(self, name: str, site: str) -> bool:
        whole = 0
        for volume in self._volumes:
            host = self._host(name, site, volume)
            with contextlib.suppress(ConnectionError, TimeoutError):
                connection = await host.connect(patience=0)
                for start in range(0, volume.size, MIB):
                    if (await asyncio.wait_for(connection.submit("read", start, MIB), 15))["result"] != "ok":
                        break
                else:
                    whole += 1
            host.drop()
        return whole == len(self._volumes)

    async def _read_bitmap(self, older: str, newer: str, site: str, volume: Volume) -> None:
        host = self._host(newer, site, volume)
        host.structured, host.context = True, f"qemu:dirty-bitmap:{older}".encode()
        reader, writer = await host.open_socket()
        runs, at = [], 0
        with contextlib.closing(writer):
            while at < volume.size:
                writer.write(_REQUEST.pack(_REQUEST_MAGIC, 0, _COMMANDS["block-status"], 0, at * SECTOR, (volume.size - at) * SECTOR))
                flags = 0
                while not flags & 1:
                    _, flags, kind, _, length = struct.unpack(">IHHQI", await reader.readexactly(20))
                    body = await reader.readexactly(length)
                    if kind >> 15:
                        self.s.observe(f"the error of the bitmap from {older} to {newer} at site {site}", int.from_bytes(body[:4]), 0)
                        return
                    for size, state in struct.iter_unpack(">II", body[4:] if kind == _CHUNK_STATUS else b""):
                        runs.append([size // SECTOR, state & 1])
                        at += size // SECTOR
        self.s.recorder.add("bitmap", volume=volume.name, older=older, newer=newer, runs=runs, t=self.s.recorder.now())
