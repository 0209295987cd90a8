"""Snapshots are taken, read and deleted under load, among faults."""

from asyncio import sleep

from recorder.snapshots import Snapshots
from recorder.stage import Stage, other

from . import TWO_COPIES, TWO_SHARDS, scenario
from .mishaps import rounds
from .mixes import Mix, Operator
from .rot import rot_write, write_old_blocks
from .soaks import harm_one_disk


async def read_at_each_site_alone(s: Stage, snapshots: Snapshots) -> None:
    for site in "ab":
        if not await s.recover():
            return
        await s.lab.power_loss(other(site))
        await snapshots.must_read(site)


async def among_faults(s: Stage) -> None:
    s.lab.make_volatile(s.rng)
    snapshots, operator = Snapshots(s), Operator(s, ["g"], changes_volumes=False)
    await snapshots.take("success")
    for _ in rounds(s):
        if s.rng.random() < 0.5:
            await harm_one_disk(s)
        commands = await Mix(s).run(s.rng.uniform(8, 15), [snapshots.churn], operator.commands)
        await s.lab.undo_all()
        await commands
        await operator.undo()
        if not await s.recover(wait="settled"):
            return
        await s.must_serve("ab", hold=0)
        await snapshots.churn()
    await read_at_each_site_alone(s, snapshots)


@scenario(**TWO_SHARDS, shim=True)
async def snapshots_among_faults_two_shards(s: Stage) -> None:
    """Snapshots come and go in a mix of faults, with lost unsynced writes and old or empty disks."""
    await among_faults(s)


@scenario(**TWO_COPIES, shim=True)
async def snapshots_among_faults_two_copies(s: Stage) -> None:
    await among_faults(s)


@scenario(**TWO_SHARDS)
async def snapshots_reach_an_empty_site(s: Stage) -> None:
    """Snapshots from before a split, during it and during the resync all reach a site that has lost its disks."""
    snapshots = Snapshots(s)
    await snapshots.take("success")
    await s.lab.power_loss("b")
    await s.must_serve("a")
    await snapshots.take("success")
    await s.lab.wipe(*s.lab.names("b", "node"))
    await s.command("resync", "cap", "4MiB/s")
    await s.lab.start("b")
    await sleep(2)
    await snapshots.take("success")
    await s.command("resync", "cap", "none")
    await read_at_each_site_alone(s, snapshots)


@scenario()
async def snapshots_outlive_rot(s: Stage) -> None:
    """Blocks that only a snapshot has rot at one site, and `group verify` repairs them before the other is lost."""
    snapshots, old = Snapshots(s), await write_old_blocks(s)
    await snapshots.take("success")
    await write_old_blocks(s)
    await snapshots.take("success")
    await rot_write(s, await s.node_of(s.rng.choice("ab")), old)
    await s.command("group", "verify", "g", expect=None)
    await read_at_each_site_alone(s, snapshots)


@scenario(**TWO_SHARDS)
async def snapshots_outlive_promotion(s: Stage) -> None:
    """The survivor is lost in a resync. Snapshots from before the split stay, and its later one is never served as something else."""
    snapshots = Snapshots(s)
    for _ in range(2):
        await snapshots.take("success")
    await s.command("resync", "cap", "1MiB/s")
    await s.lab.cut("a", "b")
    await s.must_serve("a", hold=3)
    await snapshots.take("success")
    await snapshots.must_read("a")
    await s.lab.heal_all()
    await sleep(2)
    await s.lab.power_loss("a")
    await s.must_refuse("b", 6)
    await s.promote("b")
    given_up = snapshots.kept.pop()
    await snapshots.read(given_up, "b")
    await s.command("resync", "cap", "none")
    if await s.recover():
        await snapshots.read(given_up, "a")
        await read_at_each_site_alone(s, snapshots)
