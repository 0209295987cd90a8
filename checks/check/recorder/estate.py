"""A group whose volumes are renamed, deleted, cloned and rolled back. It records what `checker.retention.lineage` judges."""

import asyncio
import contextlib
import itertools
from dataclasses import replace
from typing import Any

from names import Names, Step

from .guest import KINDS
from .nbd import Host, Volume
from .sectors import KIB, SECTOR
from .stage import PATIENCE, RECOVERY_SECONDS, Stage

SIZE = 256 * KIB
MOST_VOLUMES = MOST_SNAPSHOTS = 6


class Unrecorded:
    """Stands in for the recorder, since the other checks know of no change of names."""

    def __init__(self, s: Stage) -> None:
        self.now, self.request_ids = s.recorder.now, s.recorder.request_ids
        self.add = self.add_request = lambda *_, **__: None


class Estate:
    def __init__(self, s: Stage, group: str) -> None:
        self.s, self.group, self.names, self.confirmed = s, group, Names(), 0
        self._round, self._numbers = 0, itertools.count()
        self._volumes: dict[str, Volume] = {}
        self._in_doubt: Step | None = None
        self.shared: set[str] = set()  # The keys of the volumes whose guests need a seat.

    async def create(self, options: str) -> None:
        await self.s.command("group", "create", self.group, "--prefer", self.s.rng.choice("ab"), *options.split())
        for _ in range(3):
            await self.take(self._creation(self._new_name()), "success")

    # Guests.

    async def start_guests(self, stop: asyncio.Event, has_grants: bool = True) -> asyncio.Future:
        """Begins a round. The future ends when they all have."""
        self._round += 1
        guests = []
        live = list(self.names.live.items())
        for key, name in self.s.rng.sample(live, len(live) // 2 if has_grants else len(live)):  # Only a closed volume can be renamed.
            kind = self.s.rng.choice([None, *KINDS]) if has_grants else None
            if has_grants and not kind:
                await self.s.command("volume", "release", name, expect=None)
            place = Unrecorded(self.s), "guest", self.s.gateway(self.s.rng.choice("ab")), replace(self._volumes[key], export=name)
            guests.append(KINDS[kind](self.s.lab, *place, True, "vm" if key in self.shared else None) if kind else Host(*place))
            await guests[-1].connect()
        return asyncio.gather(*(self._write(guest, stop) for guest in guests))

    async def _write(self, guest: Host, stop: asyncio.Event) -> None:
        """Goes on after errors. Only a guest with a grant reconnects, since nothing can stop any other."""
        task = asyncio.current_task()  # In Python 3.11, `wait_for` can swallow its cancellation.
        while not (stop.is_set() or task.cancelling()) and (guest.is_connected or type(guest) is not Host):
            write = {}
            with contextlib.suppress(ConnectionError):
                connection = await guest.connect(patience=0)
                write = await connection.submit("write", self.s.rng.randrange(SIZE - 16), self.s.rng.randint(1, 16))
                self._add("named-write", **write, export=guest.volume.export)
            await asyncio.sleep(0.05 if write.get("result") == "ok" else 0.2)
        guest.drop()

    async def read(self, export: str, site: str, is_owed: bool = False) -> None:
        key, _ = self.names.exports().get(export, (next(iter(self._volumes)), None))
        host = Host(Unrecorded(self.s), "reader", self.s.gateway(site), replace(self._volumes[key], export=export))
        t0 = self.s.recorder.now()
        while True:
            try:
                read = await (await host.connect(patience=0)).submit("read", 0, SIZE)
            except ConnectionError as error:
                read = {"site": site, "result": str(error), "t0": t0, "t1": self.s.recorder.now()}
            host.drop()
            if read["result"] == "ok" or not is_owed or self.s.recorder.now() > t0 + PATIENCE:
                return self._add("named-read", **read, export=export, is_owed=is_owed)
            await asyncio.sleep(0.1)

    async def read_all(self, sites: str) -> None:
        for export, site in itertools.product(self.names.exports(), sites):
            await self.read(export, site, is_owed=True)

    # The operator.

    async def take(self, step: Step, expect: str | None = None) -> bool:
        t0 = self.s.recorder.now()
        ok = not (await self.s.command(*step["command"].split(), expect=expect)).code
        step = dict(step, ok=ok, t0=t0, t1=self.s.recorder.now())
        if ok:
            self._add("step", **step)
            self.names = self.names.after(step)
        else:
            self._in_doubt = step
        return ok

    async def take_snapshot(self) -> None:
        """No guest may be writing."""
        if len(self.names.snapshots) < MOST_SNAPSHOTS:
            name = self._new_name()
            await self.take({"op": "snapshot", "name": name, "command": f"snapshot create {name} --group {self.group}"}, "success")

    async def take_some_steps(self) -> None:
        """Stops at the first that fails. After each, both sites are asked for the names that it has affected."""
        spare = []  # A name that has just been given up is used again at once.
        for _ in range(self.s.rng.randint(1, 4)):
            step, before = self._choose(spare.pop() if spare else None), self.names.listing()["live"]
            if not await self.take(step):
                return
            self.confirmed += 1
            after = self.names.listing()["live"]
            spare = sorted({*before} - {*after})
            affected = after if step["op"] == "rollback" else sorted({*before} ^ {*after})
            await asyncio.gather(*(self.read(name, site) for name in affected for site in "ab"))

    async def settle(self) -> None:
        """Learns what has become of a step that failed. All must be in sync."""
        t0 = self.s.recorder.now()
        while not (listing := await self._list()) and self.s.recorder.now() < t0 + RECOVERY_SECONDS:
            await asyncio.sleep(0.3)
        if step := self._in_doubt:
            self._add("step", **step, listing=listing)
            self._in_doubt = None
            if listing == self.names.after(step).listing():
                self.names = self.names.after(step)
        self._add("listing", listing=listing, t0=t0, t1=self.s.recorder.now())

    async def ids(self) -> dict[str, str]:
        """The id of each volume, by its name."""
        listed = await self.s.command("volume", "list", "--group", self.group, "--json")
        return {it["name"]: it["id"] for it in listed.json()["volumes"]}

    async def mend_names(self, true_ids: dict[str, str]) -> None:
        """An old catalog may call a volume by its id, but not by another's name."""
        await asyncio.gather(*(self.read(export, site) for export in self.names.exports() for site in "ab"))
        listed = {id: name for name, id in (await self.ids()).items()}
        self.s.observe(f"the volumes of {self.group} after a restore", sorted(listed), sorted(true_ids.values()))
        for name, id in true_ids.items():
            if listed.get(id, name) != name:
                await self.s.command("volume", "rename", listed[id], name)
        deleted = await self.s.command("volume", "list", "--group", self.group, "--deleted", "--json")
        self.s.measure(f"the deleted volumes of {self.group} after a restore", len(deleted.json()["volumes"]), least=len(self.names.deleted))
        for name, site in itertools.product(self.names.live.values(), "ab"):
            await self.read(name, site, is_owed=True)

    async def _list(self) -> dict[str, list[str]] | None:
        """Returns None while something is pending."""
        commands = ["volume", "list"], ["volume", "list", "--deleted"], ["snapshot", "list"]
        outcomes = [await self.s.lab.twinsite(*command, "--group", self.group, "--json") for command in commands]
        if any(outcome.code for outcome in outcomes):
            return None
        live, deleted, snapshots = (outcome.json()[f"{command[0]}s"] for outcome, command in zip(outcomes, commands))
        if any(it["pending"] for it in live) or any(it["state"] != "ready" for it in snapshots):
            return None
        found = {"live": live, "deleted": deleted, "snapshots": snapshots, "locked": [it for it in snapshots if it["locked_until"]]}
        return {kind: sorted(it["name"] for it in them) for kind, them in found.items()}

    def _choose(self, spare: str | None) -> Step:
        """With a `spare` name, the step gives that to a volume."""
        names, rng, group, name = self.names, self.s.rng, self.group, spare or self._new_name()
        has_room, key = len(names.live) < MOST_VOLUMES, rng.choice(sorted(names.live))
        naming = [{"op": "rename", "key": key, "name": name, "command": f"volume rename {names.live[key]} {name}"}] * 2
        naming += [self._creation(name)] * has_room
        others = []
        if len(names.live) > 1 and names.live[key] not in names.deleted.values():
            others += [{"op": "delete", "key": key, "command": f"volume delete {names.live[key]} --force"}] * 3
        if names.deleted:
            key, former = rng.choice(sorted(names.deleted.items()))
            naming += [{"op": "undelete", "key": key, "name": name, "command": f"volume undelete {former} --as {name}"}] * 3
            others.append({"op": "purge", "key": key, "command": f"volume purge {former}"})
        if origins := sorted(export for export in names.exports() if "@" in export):
            source, snapshot = names.exports()[origin := rng.choice(origins)]
            key = self._new_key(name, self._volumes[source].number)
            naming += [{"op": "clone", "key": key, "name": name, "source": source, "snapshot": snapshot, "command": f"volume clone {origin} {name}"}] * 2 * has_room
            others += [{"op": "rollback", "snapshot": snapshot, "name": name, "command": f"group rollback {group} --to {snapshot} --keep-as {name}"}] * 3
            others += [{"op": "drop", "snapshot": snapshot, "command": f"snapshot delete {snapshot} --group {group}"}] * 2
            others.append({"op": "lock", "snapshot": snapshot, "command": f"snapshot lock {snapshot} --group {group} --until 1d"})
        return rng.choice(naming if spare else naming + others)

    def _creation(self, name: str) -> Step:
        key = self._new_key(name, next(self.s.recorder.request_ids))
        return {"op": "create", "key": key, "name": name, "command": f"volume create {name} --group {self.group} --size {SIZE * SECTOR}"}

    def _new_name(self) -> str:
        return f"{self.group}-{next(self._numbers)}"

    def _new_key(self, name: str, number: int) -> str:
        key = f"{name}#{len(self._volumes)}"
        self._volumes[key] = Volume(key, number, self.group, SIZE, False)
        return key

    def _add(self, type: str, **fields: Any) -> None:
        self.s.recorder.add(type, group=self.group, round=self._round, **fields)
