"""Renames, deletions, undeletions, clones, rollbacks, locks and schedules among faults."""

import asyncio
from asyncio import gather, sleep
from datetime import datetime

from recorder.estate import Estate
from recorder.snapshots import Snapshots
from recorder.stage import Stage, other

from . import TWO_COPIES, TWO_SHARDS, scenario
from .catalog import back_up, restore
from .mishaps import rounds
from .mixes import Mix, Operator
from .snapshots import read_at_each_site_alone
from .soaks import harm_one_disk

KEEP = 3


class MixWithRoom(Mix):
    """No disk fills, so nothing may give way."""

    DISK_FAULTS = ("hang", "fail-sync", "slow")


async def create_estates(s: Stage, options: str = "", count: int = 6) -> list[Estate]:
    """It needs nothing that 0.3 lacks."""
    estates, stop = [Estate(s, f"e{number}") for number in range(count)], asyncio.Event()
    await gather(*(estate.create(options) for estate in estates))
    guests = [await estate.start_guests(stop, has_grants=False) for estate in estates]
    await sleep(1)
    stop.set()
    await gather(*guests)
    return estates


async def names_among_faults(s: Stage, estates: list[Estate]) -> None:
    async def operate(estate: Estate, within: float) -> None:
        await sleep(s.rng.uniform(0, within))
        await estate.take_some_steps()

    async def try_backup(within: float) -> None:
        await sleep(s.rng.uniform(0, within))
        await s.command("catalog", "backup", s.lab.scratch / f"backup-{s.recorder.now()}.json", expect=None)

    operator = Operator(s, [estate.group for estate in estates], changes_volumes=False)
    for _ in rounds(s):
        stop, seconds = asyncio.Event(), s.rng.uniform(2, 5)
        await gather(*(estate.take_snapshot() for estate in estates))
        guests = await gather(*(estate.start_guests(stop) for estate in estates))
        harm = s.rng.choice(["none", "disk", "gateways"])
        if harm == "disk":
            await harm_one_disk(s)
        operators = gather(try_backup(seconds), *(operate(estate, seconds) for estate in estates))
        commands = await MixWithRoom(s, s.lab.names(role="gateway") * (harm == "gateways")).run(seconds, operator.commands)
        await s.lab.undo_all()
        await gather(operators, commands)
        await operator.undo()
        has_recovered = await s.recover(wait="settled")
        stop.set()
        await gather(*guests)
        if not has_recovered:
            return
        await sleep(2.5)  # Until writes that have failed can no longer land.
        await gather(*(estate.settle() for estate in estates))
        await gather(*(estate.read_all(s.rng.choice("ab")) for estate in estates))
    s.measure("the steps that were confirmed among faults", sum(estate.confirmed for estate in estates), least=1)
    for site in "ab":
        if await s.recover():
            await s.lab.power_loss(other(site))
            await gather(*(estate.read_all(site) for estate in estates))
    if await s.recover():
        await gather(*(s.command("group", "verify", estate.group) for estate in estates))
        await go_back_to_a_backup(s, estates)


async def go_back_to_a_backup(s: Stage, estates: list[Estate]) -> None:
    """It may be from the middle of a step, which must not be taken again."""
    true_ids = [await estate.ids() for estate in estates]
    await restore(s, s.rng.choice(sorted(s.lab.scratch.glob("backup-*.json")) or [await back_up(s)]))
    await s.command("catalog", "adopt")
    if await s.recover(wait="settled"):
        for estate, ids in zip(estates, true_ids):
            await estate.mend_names(ids)


@scenario(lab="--lanes 4", shim=True)
async def names_among_faults_lanes(s: Stage, options: str = "") -> None:
    """Six groups' volumes change names, come, go and roll back, while guests with grants and without write on."""
    s.lab.make_volatile(s.rng)
    await names_among_faults(s, await create_estates(s, options))


@scenario(**TWO_SHARDS, shim=True)
async def names_among_faults_two_shards(s: Stage) -> None:
    await names_among_faults_lanes(s, TWO_SHARDS["group"])


@scenario(**TWO_COPIES, shim=True)
async def names_among_faults_two_copies(s: Stage) -> None:
    await names_among_faults_lanes(s, TWO_COPIES["group"])


async def swap_names(estate: Estate) -> None:
    (one, first), (two, second), _ = estate.names.live.items()
    for key, name in (one, "spare"), (two, first), (one, second):
        await estate.take({"op": "rename", "key": key, "name": name, "command": f"volume rename {estate.names.live[key]} {name}"}, "success")


async def keep_reading(estate: Estate, seconds: float) -> None:
    deadline = estate.s.recorder.now() + seconds
    while estate.s.recorder.now() < deadline:
        await gather(sleep(0.2), *(estate.read(export, site) for export in estate.names.exports() for site in "ab"))


@scenario()
async def names_change_behind_a_gateway(s: Stage) -> None:
    """Two volumes swap their names while one gateway cannot reach the manager. The second time, the catalog forgets that too."""
    (estate,) = await create_estates(s, count=1)
    await estate.take_snapshot()
    for forgets in False, True:
        saved = await s.lab.save_disk("manager-0")
        await s.lab.cut("b-gateway-0", "manager-0")
        await swap_names(estate)
        await keep_reading(estate, 1)
        ids = await estate.ids()
        if forgets:
            await s.lab.kill("manager-0")
            await s.lab.restore_disk("manager-0", saved)
        await gather(s.recover(), keep_reading(estate, 6))
        await estate.mend_names(ids)
        await estate.read_all("ab")


class Scheduled(Snapshots):
    """Follows what a schedule does with group g."""

    def __init__(self, s: Stage) -> None:
        super().__init__(s)
        self.seen: set[str] = set()
        self.ready: dict[str, dict] = {}

    async def look(self) -> None:
        outcome = await self.s.lab.twinsite("snapshot", "list", "--group", "g", "--json", timeout=3)
        if outcome.code:
            return
        self.ready, t = {it["name"]: it for it in outcome.json()["snapshots"] if it["state"] == "ready"}, self.s.recorder.now()
        self.s.recorder.add("snapshot-list", snapshots=self.ready, keep=KEEP, t=t)
        new = sorted(name for name, it in self.ready.items() if it["schedule"] and name not in self.seen)
        for name in new:
            self.seen.add(name)
            t0 = datetime.strptime(name.split("-")[-1], "%Y%m%dT%H%M%S%z").timestamp() - self.s.recorder.wall_start
            self.s.recorder.add("snapshot", name=name, ok=True, t0=t0, t1=t)
        for name in new[-1:]:
            await self.read(name, self.s.rng.choice("ab"))


@scenario(**TWO_SHARDS, shim=True)
async def schedule_among_faults(s: Stage) -> None:
    """A schedule's snapshots are instants, it deletes only what it may, and it goes on after each round of faults."""
    s.lab.make_volatile(s.rng)
    snapshots = Scheduled(s)
    await snapshots.take("success")
    await s.command("snapshot", "schedule", "set", "often", "--group", "g", "--every", "3s", "--keep", KEEP, "--lock-for", "9s")
    for _ in rounds(s):
        if s.rng.random() < 0.3:
            await harm_one_disk(s)
        await (await MixWithRoom(s).run(s.rng.uniform(5, 12), [snapshots.look]))
        if not await s.recover():
            return
        await snapshots.look()
        before, deadline = len(snapshots.seen), s.recorder.now() + 10
        while len(snapshots.seen) == before and s.recorder.now() < deadline:
            await sleep(0.3)
            await snapshots.look()
        s.measure("the snapshots that the schedule took within 10 s of a recovery", len(snapshots.seen) - before, least=1)
    await s.command("snapshot", "schedule", "remove", "often", "--group", "g")
    await sleep(1)
    await snapshots.look()
    snapshots.kept += sorted(snapshots.seen & snapshots.ready.keys())[-2:]
    await read_at_each_site_alone(s, snapshots)


@scenario(**TWO_SHARDS, shim=True)
async def lock_outlives_the_catalog(s: Stage) -> None:
    """The power fails everywhere just after a lock, the catalog goes back to before it, one site loses its disks, and the other's fill."""
    s.lab.make_volatile(s.rng)
    snapshots, site = Snapshots(s), s.rng.choice("ab")
    await snapshots.take("success")
    backup = await back_up(s)
    await s.command("snapshot", "lock", "s0", "--group", "g", "--until", "1d")
    await s.lab.crash(*s.lab.names())
    await s.lab.power_loss(*s.lab.names())
    await restore(s, backup)
    await s.command("snapshot", "delete", "s0", "--group", "g", expect="refusal")
    await s.recover()
    await s.lab.power_loss(site)
    await s.lab.wipe(*s.lab.names(site, "node"))
    await s.recover()
    await s.lab.power_loss(other(site))
    await restore(s, backup)
    await s.must_serve(site)
    await s.command("snapshot", "delete", "s0", "--group", "g", expect="refusal")
    await s.command("snapshot", "lock", "s0", "--group", "g", "--until", "1s", expect=None)
    await s.command("volume", "delete", "g0", "--force", "--purge", expect="refusal")
    await s.recover()
    for node in s.lab.names(role="node"):
        await s.lab.disk_fault(node, "nearly-full")
    await sleep(5)
    await read_at_each_site_alone(s, snapshots)
