"""Labs that 0.3 has run under load, and that this release takes over. They exist only if TWINSITE_0_3 names that binary."""

import os
from asyncio import sleep
from collections.abc import Awaitable, Callable
from pathlib import Path

from recorder.lab import StagingError
from recorder.sectors import MIB
from recorder.stage import Stage

from . import TWO_COPIES, TWO_SHARDS, balancing, heavy, retention, scenario
from .lanes import set_lanes
from .mixes import Mix
from .volatile import add_wide_volume

Steps = Callable[[Stage], Awaitable[None]]


async def begin(s: Stage) -> None:
    s.lab.make_volatile(s.rng)
    await add_wide_volume(s)
    s.load.start()
    await s.must_serve("ab", hold=2)


async def upgrade(s: Stage, sites: str = "ab", keeps_settings: bool = True) -> None:
    """The power fails everywhere, and again in the upgrade of each node. Only `sites` and the witness's return."""
    await s.lab.crash(*filter(s.lab.faults.runs, s.lab.names()))
    await s.lab.power_loss(*s.lab.names())
    await s.load.stop()
    s.lab.install(s.binary)
    await s.lab.renew_settings(addresses_only=keeps_settings)
    for node in s.lab.names(role="node"):
        set_lanes(s, node, 2, 4)
    names = [name for site in (*sites, "witness") for name in s.lab.names(site)]
    for name in s.rng.sample(names, len(names)):
        for _ in range(s.rng.randint(0, 2) * ("node" in name)):
            await s.lab.lose_power_in_call(name, "", s.rng.randint(1, 12), patience=1)
        await s.lab.start(name)
    s.load.start()


async def go_on(s: Stage) -> None:
    """The group gets volumes on the new lanes, among further faults."""
    if not await s.recover():
        return
    if not all(s.lab.glob(node, "lane-1") for node in s.lab.names(role="node")):
        raise StagingError("a node has only one lane after the upgrade")
    await s.load.stop()
    await s.read_everything(s.rng.choice("ab"), "final")
    for name in ("new0", "new1"):
        await s.create_volume(name, "g", loaded=True)
    s.load.start()
    await (await Mix(s).run(8))


async def upgrade_in_sync(s: Stage) -> None:
    """The upgrade follows a loss of power under load."""
    await begin(s)
    await upgrade(s)
    await go_on(s)


async def split_and_begin_resync(s: Stage) -> None:
    await begin(s)
    await s.command("resync", "cap", "2MiB/s")
    await s.lab.cut("a", "b")
    await s.must_serve("a", hold=3)
    await s.lab.heal_all()
    await sleep(s.rng.uniform(0, 3))


async def upgrade_in_resync(s: Stage) -> None:
    """The same in the middle of a resync, which the new release must finish."""
    await split_and_begin_resync(s)
    await upgrade(s)
    await s.must_serve("a")
    await s.command("resync", "cap", "none")
    await go_on(s)


async def upgrade_without_survivor(s: Stage) -> None:
    """The same, but the survivor returns only after the other site has been promoted."""
    await split_and_begin_resync(s)
    await upgrade(s, "b")
    await s.must_refuse("b", 6)
    await s.promote("b")
    await s.command("resync", "cap", "none")
    if await s.recover():
        await sleep(3)
        await s.export_diverged()
        await go_on(s)


async def upgrade_then_names(s: Stage) -> None:
    """Volumes that 0.3 has written are renamed, deleted, cloned and rolled back among faults."""
    estates = await retention.create_estates(s)
    for estate in estates:
        estate.shared = set(estate.names.live)
    await begin(s)
    await upgrade(s, keeps_settings=False)  # Its guests need the gateways' sockets.
    if await s.recover():
        await retention.names_among_faults(s, estates)


async def upgrade_then_heavy(s: Stage) -> None:
    """Groups that 0.3 has founded get a heavy load among faults."""
    await heavy.create_groups(s)
    await begin(s)
    await upgrade(s)
    if await s.recover():
        await heavy.among_faults(s)


async def upgrade_then_spread(s: Stage) -> None:
    """Many groups that 0.3 has founded leave the first lane among faults, unasked."""
    for number in range(36):
        name, is_loaded = f"old{number}-", number % 9 == 0
        await s.create_group(name, "ab"[number % 2], volumes=int(is_loaded))
        await s.fill(await s.create_volume(f"{name}idle", name, size=MIB), range(MIB))
    await begin(s)
    await s.command("resync", "cap", "4MiB/s")
    await upgrade(s)
    await balancing.strike_moves_as_they_begin(s)


def register(steps: Steps, suffix: str = "", **layout: str) -> None:
    async def run(s: Stage) -> None:
        await steps(s)

    run.__name__, run.__doc__ = steps.__name__ + suffix, steps.__doc__
    scenario(**layout, load="later", shim=True, first_binary=Path(os.environ["TWINSITE_0_3"]).resolve())(run)


if "TWINSITE_0_3" in os.environ:
    for steps in (upgrade_in_sync, upgrade_in_resync, upgrade_without_survivor):
        register(steps)
    register(upgrade_in_resync, "_two_copies", **TWO_COPIES)
    register(upgrade_without_survivor, "_two_shards", **TWO_SHARDS)
    register(upgrade_then_names)
    register(upgrade_then_spread)
    register(upgrade_then_heavy, lab="--poll true")
