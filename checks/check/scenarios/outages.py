"""Guests that connect while their site does not serve, and hosts whose overlapping writes wait for a gateway that is away."""

from asyncio import gather, sleep
from contextlib import suppress
from random import Random

from recorder.load import SCRIPTED
from recorder.nbd import Host
from recorder.sectors import KIB
from recorder.stage import Stage

from . import TWO_NODES, guest_scenario, scenario
from .hosts import (
    TWO_GATEWAYS,
    begin_writing,
    blocks,
    cut_off,
    read_back,
    take_over,
    write,
    write_though_fenced,
)
from .mishaps import rounds

CROWDED = SCRIPTED[: 24 * KIB]


@guest_scenario(kinds=("socket",), lab=TWO_GATEWAYS)
async def exclusive_guest_connects_in_outage(s: Stage) -> None:
    """Another takes over, or its host is detached and attached again, before its site is back. Its gateway may restart too."""
    for round, (how, restarts) in enumerate([("takeover", False), ("takeover", True), ("detach", False), ("detach", True)]):
        volume = await s.create_volume(f"x{round}", "g", "--access", "exclusive")
        attachment = volume.name, "--host", "b-gateway-1"
        await s.command("volume", "attach", *attachment)
        first, old, new = (s.guest(f"{name}-{round}", site, volume, gateway=1) for name, site in [("first", "a"), ("old", "b"), ("new", "a")])
        await begin_writing(s, first, blocks(0))
        first.drop("goodbye")
        await s.lab.cut("a", "b")
        await s.must_serve("a", hold=0)
        await old.connect()
        await write(old, blocks(0))
        if how == "takeover":
            await take_over(s, old, new, blocks(0))
        else:
            await s.command("volume", "detach", *attachment)
            s.fence(old, s.recorder.now(), s.recorder.now())
            await s.command("volume", "attach", *attachment)
        if restarts:
            await s.lab.kill("b-gateway-1")
        new.drop("goodbye")
        await s.recover()
        await s.must_serve("ab")
        for _ in range(2):
            with suppress(ConnectionError):
                await old.connect(patience=1)
                await write_though_fenced(old, blocks(0))
            old.drop()
        await read_back(s.host("reader", "a", volume))


async def overlap(rng: Random, host: Host) -> None:
    """Changes any run of sectors in a few blocks, and reads them all as soon as that is answered."""
    connection, count = await host.connect(patience=0), rng.choice([1, 3, 8, 8, 16, 40])
    op = rng.choices(["write", "zero", "trim"], [10, 1, 1])[0]
    request = await connection.submit(op, rng.choice(CROWDED[:-count]), count)
    if rng.random() < 0.3:
        await connection.submit("read", CROWDED.start, len(CROWDED))
    await sleep(0.004 * rng.random() if request["result"] == "ok" else 0.05)


async def overlaps_wait_for_gateways(s: Stage) -> None:
    """Hosts at four gateways overlap each other. One gateway or leader at a time is away, and the other gateways' hosts get no error."""
    volume, running = await s.create_volume("x", "g", "--access", "shared", size=SCRIPTED.stop), True
    places = [(site, index) for site in "ab" for index in (0, 1)] * 2
    hosts = [s.guest(f"guest-{n}", site, volume, index, seat=f"seat{n}") for n, (site, index) in enumerate(places)]

    async def keep_writing(host: Host, rng: Random) -> None:
        while running:
            try:
                await overlap(rng, host)
            except ConnectionError:
                await sleep(0.1)

    writers = gather(*(keep_writing(host, Random(s.rng.random())) for host in hosts))
    try:
        for _ in rounds(s):
            await sleep(1)
            name, how = f"{s.rng.choice('ab')}-gateway-1", s.rng.choice(["pause", "pause", "cut", "half cut", "kill", "node"])
            if how == "half cut":
                await s.lab.cut(name, s.rng.choice(s.lab.names(role="node")), one_way=s.rng.random() < 0.5)
            elif how == "node":
                await s.rng.choice([s.lab.pause, s.lab.power_loss])(s.rng.choice(s.lab.names(role="node")))
            else:
                await (cut_off(s, name) if how == "cut" else getattr(s.lab, how)(name))
            began = s.recorder.now()
            await sleep(s.rng.choice([0.1, 0.9, 2, 4, 11]))
            s.recorder.add("expect", kind="no-errors", sites="ab", gateways=["a-gateway-0", "b-gateway-0"], volumes=["x"], t0=began, t1=s.recorder.now())
            if not await s.recover():
                return
    finally:
        running = False
    await writers


@guest_scenario(kinds=("socket",), also_without=True, lab=TWO_GATEWAYS)
async def shared_journal_and_absent_gateways(s: Stage) -> None:
    await overlaps_wait_for_gateways(s)


@scenario(lab=f"{TWO_GATEWAYS} {TWO_NODES}", group="--copies-per-site 2")
async def shared_journal_and_absent_gateways_two_copies(s: Stage) -> None:
    await overlaps_wait_for_gateways(s)
