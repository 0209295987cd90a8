"""Disks that put whole pages in the wrong place, drop them, or cannot read a stretch of a file for minutes."""

import shutil
from asyncio import create_task, sleep

from recorder.sectors import MIB, SECTOR
from recorder.stage import other

from . import scenario
from .mishaps import rounds
from .mixes import LAYOUTS, register, set_up
from .volatile import add_wide_volume

PAGE = 4096


def harm_pages(s, name, saved):
    """A few runs of pages in one or two files become zeros, what they were earlier, or what belongs elsewhere."""
    files = s.lab.files_in_use(name)
    for path in s.rng.sample(files, min(len(files), s.rng.randint(1, 2))):
        how, pages = s.rng.choice(["zeroed", "old", "misplaced", "foreign"]), -(-path.stat().st_size // PAGE)
        peer = s.rng.choice([it for it in s.lab.names(role=s.lab.processes()[name]["role"]) if it != name] or [name])
        source = {"old": saved, "foreign": s.lab.folder(peer)}.get(how, s.lab.folder(name)) / path.relative_to(s.lab.folder(name))
        for _ in range(s.rng.choice([1, 3, 30])):
            at, length = s.rng.randrange(pages) * PAGE, s.rng.choice([1, 1, 16]) * PAGE
            origin = s.rng.randrange(pages) * PAGE if how == "misplaced" else at
            s.lab.replace_bytes(name, path, at, length, None if how == "zeroed" else source, origin, how)


async def wrong_pages(s, options):
    """In each round the files of one process have wrong pages, while all is in sync. Nothing may be lost, and all must recover."""
    await add_wide_volume(s)
    await set_up(s, options, second_group=False)
    for _ in rounds(s):
        name = s.rng.choice(s.lab.names(role="node") * 4 + s.lab.names(role="witness") + s.lab.names(role="gateway"))
        saved = await s.lab.save_disk(name)
        await sleep(s.rng.uniform(0, 3))
        if "node" in name and s.rng.random() < 0.4:
            harm_pages(s, name, saved)
            await sleep(s.rng.uniform(0, 3))
            await s.lab.power_loss(name)
        else:
            await s.lab.power_loss(name)
            harm_pages(s, name, saved)
        shutil.rmtree(saved)
        if not await s.recover():
            return
        await s.command("group", "verify", "g", expect=None)
        await s.command("group", "verify", "g")
        await s.must_serve("ab", hold=0)
    await s.command("wait", "settled", "--timeout", "60s")


async def former_survivor_unreadable(s, options):
    """A former survivor cannot read a stretch of one file for up to 150 s of its resync, and then loses power. Its export must then be whole."""
    s.lab.make_volatile(s.rng)
    await set_up(s, options, second_group=False)
    survivor = s.rng.choice("ab")
    await s.lab.power_loss(other(survivor))
    await s.must_serve(survivor, hold=3)
    name = await s.node_of(survivor)
    await s.lab.power_loss(survivor)
    await s.lab.start(other(survivor))
    await sleep(6)
    await s.promote(other(survivor))
    await s.lab.cut("a", "b")
    await s.lab.start(survivor)
    await sleep(1)
    path = s.rng.choice(s.lab.files(name, s.rng.choice(["data.*", "data.*", "index.*"])))
    at = s.rng.randrange(path.stat().st_size // PAGE) * PAGE
    async with s.lab.failing(name, "read", "index" if "index" in path.name else path.name, times=1 << 40, at=at, length=path.stat().st_size // 8, may_miss=True):
        await s.lab.heal_all()
        deadline = s.recorder.now() + 150
        while (await s.groups()).get("g", {}).get("state") != "in-sync" and s.recorder.now() < deadline:
            await sleep(1)
        for _ in range(3):
            await sleep(s.rng.uniform(1, 5))
            await s.lab.power_loss(name)
            await s.lab.try_start(name)
    await s.lab.power_loss(name)
    if not await s.recover():
        return
    for _ in range(60):
        outcome = await s.lab.twinsite("group", "diverged", "g", "--json")
        if is_complete := not outcome.code and outcome.json()["complete"]:
            break
        await sleep(1)
    s.observe("the diverged data is complete a minute after the disk has been mended", is_complete, True)
    await s.export_diverged()
    await s.command("group", "diverged", "g", "--discard")


@scenario(group=None, load="later", shim=True)
async def former_survivor_unreadable_hot_blocks(s):
    """A former survivor cannot read one block of each of three volumes, and hosts keep writing those. It must still be admitted."""
    await s.create_group("g", "a", volumes=0)
    volumes = [await s.create_volume(f"v{number}", "g", size=MIB) for number in range(3)]
    await s.command("wait", "in-sync")
    await s.lab.power_loss("a")
    for volume in volumes:
        await s.write_patiently(s.host("writer", "b", volume), 0, PAGE // SECTOR)
    await sleep(2)  # An idle journal saves that they are committed, and the next start moves them to the data file.
    await s.lab.kill("b-node-0")
    await s.lab.start("b-node-0")
    await sleep(2)
    await s.lab.power_loss("b")
    await s.lab.start("a")
    await sleep(6)
    await s.promote("a")

    async def keep_writing(host):
        while True:
            await host.request("write", 0, PAGE // SECTOR)
            await sleep(0.1)

    (file,) = {path.name for path in s.lab.files("b-node-0", "data.*")}
    writers = [create_task(keep_writing(s.host("guest", "a", volume))) for volume in volumes]
    async with s.lab.failing("b-node-0", "read", file, times=1 << 40, at=0, length=len(volumes) * PAGE):
        await s.lab.start("b")
        outcome = await s.lab.twinsite("wait", "in-sync", "--timeout", "240s", timeout=250)
        s.observe("the former survivor is admitted within four minutes", outcome.code == 0, True)
    for writer in writers:
        writer.cancel()


for layout in ("one_copy", "two_copies_standby"):
    register(f"wrong_pages_{layout}", wrong_pages, *LAYOUTS[layout])
register("former_survivor_unreadable", former_survivor_unreadable, *LAYOUTS["one_copy"])
