"""The rings in which gateways and witnesses save how far writes have been acknowledged."""

import shutil
from asyncio import gather, sleep
from contextlib import suppress
from itertools import product

from recorder.load import SCRIPTED
from recorder.nbd import Host
from recorder.sectors import KIB
from recorder.stage import Stage

from . import scenario
from .disks import harm_any_file
from .lanes import LANES, harm_lane, set_lanes
from .mishaps import recover_or_promote, rounds
from .returns import restore, save_together

NODES, GATEWAY = ["a-node-0", "b-node-0"], "a-gateway-0"
BLOCK = SCRIPTED.start, 4 * KIB
WRITES_TO_WRAP = 9000  # A ring has room for 8,192 records.


async def read_for(s: Stage, host: Host, seconds: float) -> None:
    deadline = s.recorder.now() + seconds
    while s.recorder.now() < deadline:
        with suppress(ConnectionError):
            await (await host.connect(patience=0)).submit("read", *BLOCK)
        await sleep(0.05)
    host.drop()


async def lose_last_write(s: Stage, writes: int, only_its_lane: bool) -> bool:
    """Both sites lose a write of which only the gateway knows, and that restarts once or more with other numbers of lanes."""
    host = s.host("writer", "a", s.rng.choice(list(s.volumes.values())))
    for _ in range(writes):
        await s.write_patiently(host, *BLOCK)
    await sleep(1.5)
    await s.lab.pause("witness-0")
    saved = await save_together(s, NODES)
    await s.write_patiently(host, *BLOCK)
    await s.lab.crash("witness-0", GATEWAY, *NODES)
    host.drop()
    s.lab.files(GATEWAY, "acknowledged-ring-*")
    if only_its_lane:
        for node in NODES:
            for journal in s.lab.files(node, "journal"):
                if not s.lab.is_unchanged(node, journal, saved[node]):
                    harm_lane(s, node, journal.parent.relative_to(s.lab.folder(node)), "old", saved[node])
    else:
        await restore(s, saved)
    for _ in range(s.rng.randint(0, 2)):
        set_lanes(s, GATEWAY, 1, 2, 3, 8)
        await s.lab.start(GATEWAY)
        await sleep(s.rng.choice([0, 0.5]))
        await s.lab.power_loss(GATEWAY)
    set_lanes(s, GATEWAY, 1, 2, 3, 8)
    await s.lab.start("witness-0", GATEWAY, *NODES)
    await read_for(s, host, 6)
    is_in_sync = await recover_or_promote(s, lossless=False)
    await s.load.stop()
    return is_in_sync


@scenario(lab=LANES, load="later")
async def rings_outlive_restarts(s: Stage) -> None:
    """A gateway that restarts with other lanes still knows the last write of each, and returns nothing older."""
    for only_its_lane in (False, True, False):
        if not await lose_last_write(s, 3, only_its_lane):
            return


@scenario(lab=f"{LANES} --rtt 0.2ms", load="later")
async def rings_wrap(s: Stage) -> None:
    """The same after so many writes that a ring has been used again."""
    await lose_last_write(s, WRITES_TO_WRAP, only_its_lane=s.rng.random() < 0.5)


@scenario(lab=LANES)
async def rings_harmed(s: Stage) -> None:
    """The rings and the table of a gateway rot, go back or vanish, while it runs or not. The group must not stop."""
    for how in s.rng.sample(["rot", "old", "missing", "truncated"] * 2, 6):
        site = s.rng.choice("ab")
        name = f"{site}-gateway-0"
        saved = await s.lab.save_disk(name)
        await s.must_serve("ab", hold=0.5)
        if s.rng.random() < 0.6:
            await s.lab.crash(name)
        if how == "rot":
            for path in s.lab.files(name, "acknowledged-*"):
                used = len(path.read_bytes().rstrip(b"\0")) or 1
                s.lab.rot(name, path, [s.rng.randrange(used) // 512 * 512 + s.rng.randrange(64) for _ in range(50)])
        else:
            harm_any_file(s, name, how, saved, "acknowledged-*")
        if s.lab.faults.runs(name):
            with s.no_errors():
                await s.must_serve("ab")
            await s.lab.crash(name)
        await s.lab.start(name)
        await gather(s.must_serve("ab"), s.command("wait", "in-sync"))


@scenario(lab=LANES, shim=True)
async def rings_of_witness_catch_survivor(s: Stage) -> None:
    """A busy survivor loses its last writes in one lane or all. Its gateway loses its folder, and the witness its power."""
    s.lab.make_volatile(s.rng)
    for _ in rounds(s):
        await s.lab.power_loss("b")
        await s.must_serve("a", hold=s.rng.uniform(0, 5))
        saved = await s.lab.save_disk("a-node-0")
        await sleep(s.rng.choice([0.02, 0.05, 0.3]))
        if s.rng.random() < 0.5:
            await s.lab.lose_power_in_call("witness-0", "", s.rng.randint(1, 6), patience=1)
        await s.lab.crash(*filter(s.lab.faults.runs, ["a-node-0", GATEWAY, "witness-0"]))
        await s.lab.power_loss("a", "witness")
        await s.lab.wipe(GATEWAY)
        changed = [path for path in s.lab.files_in_use("a-node-0", "journal") if not s.lab.is_unchanged("a-node-0", path, saved)]
        for journal in s.rng.sample(changed, min(len(changed), s.rng.choice([1, 3]))):
            harm_lane(s, "a-node-0", journal.parent.relative_to(s.lab.folder("a-node-0")), "old", saved)
        shutil.rmtree(saved)
        await s.lab.undo_all()
        await s.promote_if_unavailable("b")
        if not await s.recover():
            return
        await s.read_everything(s.rng.choice("ab"), "final")
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


@scenario(lab=LANES)
async def rings_of_witness_harmed(s: Stage) -> None:
    """In a split the witness's ring or its database is harmed, and only the stale site then reaches it."""
    for file, how in s.rng.sample(list(product(["group-changes", "group-records*"], ["old", "missing", "truncated"])), 3):
        saved = await s.lab.save_disk("witness-0")
        await s.lab.power_loss("b")
        await s.must_serve("a", hold=6)  # Until the ring has been folded into the database.
        await s.lab.kill("witness-0")
        harm_any_file(s, "witness-0", how, saved, file)
        for site in ("b", "witness"):
            await s.lab.cut("a", site)
        await s.lab.start("witness-0", "b")
        await s.must_refuse("b", 4)
        await s.lab.heal("a", "witness")
        await s.must_serve("a")
        if not await s.recover():
            return
