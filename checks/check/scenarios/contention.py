"""Hosts that compete for one block, or connect while a volume grows, among the faults of the mixes."""

import contextlib
from asyncio import gather, sleep

from recorder.load import SCRIPTED
from recorder.sectors import KIB, MIB, SECTOR

from . import scenario
from .hosts import TWO_GATEWAYS
from .mishaps import rounds
from .mixes import LAYOUTS, Mix, register

JOURNAL = SCRIPTED.start + 512 * KIB


async def journal(rng, host):
    connection = await host.connect(patience=0)
    answers = await gather(*(connection.submit(rng.choice(["write", "write", "read"]), JOURNAL, 4 * KIB) for _ in range(4)))
    return 0 if answers[0]["result"] == "ok" else 0.05


async def overtaken(rng, host):
    """Large requests over the journal's block. Now and then the host leaves with one under way, and rewrites its range."""
    connection = await host.connect(patience=0)
    answer = connection.submit(rng.choice(["write", "write", "zero"]), SCRIPTED.start, MIB)
    if rng.random() < 0.3:
        await sleep(rng.uniform(0, 0.03))
        host.drop(rng.choice(["close", "reset", "goodbye"]))
        connection = await host.connect(patience=0)
        answer = connection.submit("write", SCRIPTED.start, MIB)
    await answer
    await sleep(rng.uniform(0, 0.2))
    await connection.submit("read", JOURNAL - 32 * KIB, 64 * KIB)
    return 0.05


async def shared_journal(s, options):
    """Both sites rewrite one block without a rest, so that larger writes over it keep being overtaken. Without a fault none may fail."""
    for step in (journal, overtaken):
        s.load.add(step, s.volumes["g1"])
    s.load.start()
    with s.no_errors():
        await sleep(8)
    for _ in rounds(s):
        await (await Mix(s).run(s.rng.uniform(5, 10)))
        if not await s.recover(wait="settled"):
            return
        await s.must_serve("ab", hold=0)


@scenario(lab=TWO_GATEWAYS, shim=True)
async def growth_among_faults(s):
    """Once `volume grow` has succeeded no handshake names a smaller size, also at a gateway that is cut off from the manager."""
    volume = await s.create_volume("growing", "g", size=MIB)
    asked, handshakes = volume.size, 0

    async def grow():
        nonlocal asked
        await s.lab.cut(f"{s.rng.choice('ab')}-gateway-1", "manager-0")
        asked += 64 * KIB
        if not (await s.command("volume", "grow", "growing", "--size", asked * SECTOR, expect=None, timeout=5)).code:
            volume.size = asked

    async def connect():
        nonlocal handshakes
        host, size = s.host("backup", s.rng.choice("ab"), volume, gateway=1), volume.size
        with contextlib.suppress(ConnectionError):
            connection = await host.connect(patience=0)
            s.measure(f"the sectors that {host.gateway['name']} exports", host.size, least=size, most=asked)
            await gather(*(connection.submit(op, size - 4 * KIB, 4 * KIB) for op in ("write", "read")))
            handshakes += 1
        host.drop()

    for _ in rounds(s):
        mix = Mix(s)
        mix.take("manager-0")  # One that has just started does not wait for the gateways that its last run had answered.
        await (await mix.run(s.rng.uniform(5, 10), [grow], [connect], [connect], [connect]))
        if not await s.recover():
            return
    s.measure("handshakes", handshakes, least=1)


for layout in ("slow_link_standby", "two_copies"):
    register(f"shared_journal_{layout}", shared_journal, *LAYOUTS[layout])
