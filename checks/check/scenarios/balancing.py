"""Copies that the manager moves because of their load, while processes fail."""

from asyncio import sleep

from recorder.lab import StagingError
from recorder.stage import Stage

from . import TWO_NODES, scenario
from .lanes import set_lanes
from .mixes import Mix

GROUPS = "g", "h", "i"


async def create_groups(s: Stage, volumes: int) -> None:
    for name, prefer in zip(GROUPS, "aba"):
        await s.create_group(name, prefer, volumes=volumes)
    await s.command("wait", "in-sync")


async def moves(s: Stage) -> int:
    outcome = await s.lab.twinsite("events", "--kind", "placement")
    return sum("moves" in line for line in outcome.stdout.splitlines())


async def strike_moves(s: Stage) -> None:
    await s.command("load-balancing", "on", "--threshold", 100)
    await s.command("resync", "cap", s.rng.choice(["4MiB/s", "32MiB/s"]))
    s.load.start()
    await strike_moves_as_they_begin(s)


async def strike_moves_as_they_begin(s: Stage) -> None:
    """Faults begin once a move has begun. Nothing may be lost, and every move must end."""
    deadline = s.recorder.now() + 60
    while not await moves(s):
        if s.recorder.now() > deadline:
            raise StagingError("no copy has moved")
        await sleep(0.2)
    for _ in range(2):
        await (await Mix(s).run(s.rng.uniform(6, 12)))
        await s.lab.undo_all()
        await sleep(1)
        await s.command("resync", "cap", "none")
        if not await s.recover(wait="settled"):
            return
        await s.must_serve("ab", hold=12)
    await s.command("load-balancing", "off")
    await s.recover(wait="settled")


@scenario(lab=TWO_NODES, group=None, load="later", shim=True)
async def balancing_of_nodes_among_faults(s: Stage) -> None:
    """Three busy groups start on one of each site's two nodes."""
    for site in "ab":
        await s.command("node", "drain", f"{site}-node-1")
    await create_groups(s, volumes=2)
    for site in "ab":
        await s.command("node", "undrain", f"{site}-node-1")
    await strike_moves(s)


@scenario(lab="--lanes 1", group=None, load="later", shim=True)
async def balancing_of_lanes_among_faults(s: Stage) -> None:
    """Three busy groups start on nodes with one lane, which then get more."""
    await create_groups(s, volumes=1)
    for node in s.lab.names(role="node"):
        await s.lab.kill(node)
        set_lanes(s, node, 3, 4)
        await s.recover()
    await strike_moves(s)
