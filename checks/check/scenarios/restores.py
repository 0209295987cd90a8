"""A second group, r, is rolled back and cloned among faults, while its guests write. Its snapshots are locked, so they outlast a full disk."""

import asyncio
from dataclasses import replace
from typing import Any

from recorder.nbd import Connection, Host, Volume
from recorder.record import Recorder
from recorder.sectors import MIB, SECTOR, ZEROS
from recorder.stage import PATIENCE, RECOVERY_SECONDS, Stage, other

from . import TWO_COPIES, TWO_SHARDS, scenario
from .mishaps import rounds
from .mixes import Mix
from .soaks import harm_one_disk


class Aside:
    """Stands in for the recorder, since the checks of data know of no rollback."""

    def __init__(self, recorder: Recorder) -> None:
        self.now, self.request_ids, self._add = recorder.now, recorder.request_ids, recorder.add

    def add(self, type: str, **fields: Any) -> None:
        self._add(f"restore-{type}", **fields)

    def add_request(self, request: dict[str, Any]) -> None:
        self.add("request", **request)


class Group:
    def __init__(self, s: Stage) -> None:
        self.s = s
        self.exports: dict[str, Volume] = {}
        self.allowed: dict[str, list[set[int]]] = {}  # The writes that each sector of each export may hold.
        self.snapshots: list[str] = []

    @property
    def volumes(self) -> list[str]:
        return [name for name in self.exports if "@" not in name]

    async def create(self, options: str) -> None:
        await self.s.command("group", "create", "r", "--prefer", "a", *options.split())
        for number in range(4):
            name = f"r{number}"
            await self.s.command("volume", "create", name, "--group", "r", "--size", MIB * SECTOR)
            self.exports[name], self.allowed[name] = Volume(name, 100 + number, "r", MIB, False), [{ZEROS}] * MIB

    def _copy(self, source: str, name: str) -> None:
        self.exports[name], self.allowed[name] = replace(self.exports[source], name=name), list(self.allowed[source])

    def _note_snapshot(self, name: str) -> None:
        self.snapshots.append(name)
        for volume in self.volumes:
            self._copy(volume, f"{volume}@{name}")

    def host(self, export: str, site: str) -> Host:
        return Host(Aside(self.s.recorder), "guest", self.s.gateway(site), self.exports[export])

    async def write(self, connection: Connection, stop: asyncio.Event) -> None:
        """Goes on after errors, but never reconnects. So nothing that it writes may outlive a rollback."""
        allowed = self.allowed[connection.host.volume.name]
        while connection.open and not stop.is_set():
            start, count = self.s.rng.randrange(MIB - 16), self.s.rng.randint(1, 16)
            write = await connection.submit("write", start, count)
            for sector in range(start, start + count):
                allowed[sector] = {write["id"]} | (set() if write["result"] == "ok" else allowed[sector])
            await asyncio.sleep(0.01 if write["result"] == "ok" else 0.1)
        connection.drop()

    async def take(self, name: str) -> None:
        await self.s.command("snapshot", "create", name, "--group", "r", "--lock-until", "1d")
        self._note_snapshot(name)

    async def note_rollback(self, target: str, kept: str, is_confirmed: bool) -> None:
        deadline, state = self.s.recorder.now() + RECOVERY_SECONDS, "creating"
        while state == "creating" and self.s.recorder.now() < deadline:
            await asyncio.sleep(0.2)
            listed = (await self.s.command("snapshot", "list", "--group", "r", "--json")).json()["snapshots"]
            state = next((it["state"] for it in listed if it["name"] == kept), None)
        self.s.observe(f"the state of {kept}", state, "ready", *([] if is_confirmed else [None]))
        if state == "ready":
            await self.s.command("snapshot", "lock", kept, "--group", "r", "--until", "1d")
            self._note_snapshot(kept)
            for volume in self.volumes:
                if f"{volume}@{target}" in self.exports:
                    self._copy(f"{volume}@{target}", volume)

    async def note_clone(self, origin: str, name: str, is_confirmed: bool) -> None:
        listed = (await self.s.command("volume", "list", "--json")).json()["volumes"]
        if is_confirmed or any(it["name"] == name for it in listed):
            self._copy(origin, name)

    async def check(self, site: str) -> None:
        """Reads every export. From then on it must hold what was read."""
        for export, allowed in self.allowed.items():
            host, deadline = self.host(export, site), self.s.recorder.now() + PATIENCE
            while (read := await host.request("read", 0, MIB))["result"] != "ok" and self.s.recorder.now() < deadline:
                await asyncio.sleep(0.1)
            host.drop()
            self.s.observe(f"the result of reading {export} at site {site}", read["result"], "ok")
            saw = [value for count, value in read.get("saw", []) for _ in range(count)]
            wrong = [[sector, value] for sector, value in enumerate(saw) if value not in allowed[sector]]
            self.s.observe(f"the first wrong sectors of {export} at site {site}, with their writes", wrong[:3], [])
            allowed[: len(saw)] = [{value} for value in saw]


async def command_among_faults(s: Stage, group: Group, *args: str) -> bool:
    """Returns whether the command has succeeded, once the faults are over and no write can land any more."""
    stop, seconds = asyncio.Event(), s.rng.uniform(2, 5)
    connections = [await group.host(volume, s.rng.choice("ab")).connect() for volume in group.volumes]
    guests = asyncio.gather(*(group.write(connection, stop) for connection in connections))
    await asyncio.sleep(0.5)
    if s.rng.random() < 0.3:
        await harm_one_disk(s)

    async def command() -> bool:
        await asyncio.sleep(s.rng.uniform(0, seconds))
        return not (await s.command(*args, expect=None)).code

    outcome = asyncio.create_task(command())
    await Mix(s).run(seconds)
    await s.lab.undo_all()
    await outcome
    await s.recover(wait="settled")
    stop.set()
    await guests
    await asyncio.sleep(2.5)
    return outcome.result()


async def among_faults(s: Stage, options: str) -> None:
    s.lab.make_volatile(s.rng)
    group = Group(s)
    await group.create(options)
    for number, _ in enumerate(rounds(s)):
        await group.take(f"s{number}")
        if s.rng.random() < 0.7:
            target, kept = s.rng.choice(group.snapshots), f"kept{number}"
            is_confirmed = await command_among_faults(s, group, "group", "rollback", "r", "--to", target, "--keep-as", kept)
            await group.note_rollback(target, kept, is_confirmed)
        else:
            origin, name = s.rng.choice([it for it in group.exports if "@" in it]), f"clone{number}"
            await group.note_clone(origin, name, await command_among_faults(s, group, "volume", "clone", origin, name))
        for site in "ab":
            await group.check(site)
    for site in "ab":
        if await s.recover():
            await s.lab.power_loss(other(site))
            await group.check(site)
    if await s.recover():
        await s.command("group", "verify", "r")


@scenario(**TWO_SHARDS, shim=True)
async def restores_among_faults_two_shards(s: Stage) -> None:
    """Rollbacks and clones are made in a mix of faults. Every volume and snapshot must then hold what the guests were told."""
    await among_faults(s, TWO_SHARDS["group"])


@scenario(**TWO_COPIES, shim=True)
async def restores_among_faults_two_copies(s: Stage) -> None:
    await among_faults(s, TWO_COPIES["group"])
