"""Writers that may not displace a holder, and members of a cluster that must stay out."""

from asyncio import create_task, sleep
from contextlib import suppress

from recorder.nbd import Host
from recorder.stage import Stage

from . import TWO_NODES, guest_scenario
from .hosts import (
    TWO_GATEWAYS,
    begin_writing,
    blocks,
    read_back,
    take_over,
    write,
    write_though_fenced,
)

LAYOUT = {"lab": f"{TWO_GATEWAYS} {TWO_NODES}", "group": "--copies-per-site 2"}


async def keep_writing(host: Host) -> None:
    while True:
        await write_though_fenced(host, blocks(0))
        await sleep(0.02)


async def acknowledged(host: Host) -> int:
    """How many of eight writes succeed. A refusal in the handshake counts as none."""
    with suppress(ConnectionError):
        await host.connect(patience=1)
        return sum(request["result"] == "ok" for request in await write(host, blocks(0)))
    return 0


@guest_scenario(**LAYOUT)
async def exclusive_holder_stays(s: Stage) -> None:
    """Newcomers write beside a holder that is busy or idle, while something other than its gateway fails. The last finds it gone."""
    volume = await s.create_volume("x", "g")
    holder = s.guest("holder", "a", volume, gateway=1)
    await begin_writing(s, holder, blocks(0))
    targets = s.lab.names(role="node") + ["witness", "link"]
    for round, target in enumerate(s.rng.sample(targets, len(targets))):
        newcomer = s.guest(f"newcomer-{round}", s.rng.choice("ab"), volume, gateway=s.rng.randrange(2))
        await newcomer.connect()
        s.fence(newcomer, s.recorder.now(), s.recorder.now())
        writing = create_task(keep_writing(holder)) if round % 2 else None
        attempt = create_task(acknowledged(newcomer))
        await sleep(s.rng.uniform(0, 4))
        await (s.lab.cut("a", "b") if target == "link" else s.rng.choice([s.lab.power_loss, s.lab.pause])(target))
        await sleep(s.rng.uniform(0.5, 2))
        await s.lab.undo_all()
        s.observe(f"the writes of {newcomer.name} that were acknowledged", await attempt, 0)
        newcomer.drop()
        if writing:
            writing.cancel()
        await s.recover()
        await read_back(holder)
        s.observe(f"the holder's writes that were acknowledged after {target} had failed", await acknowledged(holder), 8)
    holder.drop("goodbye")
    await take_over(s, holder, s.guest("successor", "b", volume, gateway=1), blocks(0))


@guest_scenario(**LAYOUT)
async def member_stays_out_after_split(s: Stage) -> None:
    """A busy or idle member's site loses a split, and another member writes. Its gateway or all nodes may then lose power."""
    for round, lost in enumerate([[], [], ["b-gateway-1"], s.lab.names(role="node")]):
        volume = await s.create_volume(f"x{round}", "g", "--access", "shared")
        winner, loser = (s.guest(f"member-{site}-{round}", site, volume, gateway=1, seat=site) for site in "ab")
        for member in (winner, loser):
            await begin_writing(s, member, blocks(0))
        is_busy = s.rng.random() < 0.5 if lost else round == 0
        writing = create_task(keep_writing(loser)) if is_busy else None
        await s.lab.cut("a", "b")
        await s.must_serve("a", hold=6)
        recovery = await s.write_patiently(winner, *blocks(0)[0])
        s.fence(loser, recovery["t0"], recovery["t1"])
        await write(winner, blocks(0))
        await s.lab.power_loss(*lost)
        await s.recover()
        await s.must_serve("ab")
        if writing:
            writing.cancel()
        s.observe(f"the writes of {loser.name} that were acknowledged after the split", await acknowledged(loser), 0)
        await read_back(winner)
        await s.command("volume", "resume", f"{volume.name}/b")
        loser.name += "-resumed"  # The fence holds only for what it sent before.
        await begin_writing(s, loser, blocks(1))
        await read_back(winner)
        for member in (winner, loser):
            member.drop("goodbye")
