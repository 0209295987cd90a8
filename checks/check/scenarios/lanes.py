"""Faults that strike one lane of a node, and restarts with another number of lanes."""

import re
import shutil
from asyncio import gather, sleep
from pathlib import Path

from recorder.lab import StagingError
from recorder.load import COLD
from recorder.stage import Stage, other

from . import TWO_NODES, scenario
from .disks import make_survivor, pick_victim
from .mishaps import recover_or_promote, rounds
from .mixes import LAYOUTS, register
from .returns import save_together
from .rot import until

LANES = "--lanes 4"  # The default depends on the machine's cores.


async def used_lanes(s: Stage, node: str) -> list[Path]:
    """The folders, within a node's, of the lanes that store group g's volumes, once each volume has one."""
    stored = [path for path in s.lab.glob(node, "data*") if path.stat().st_blocks >= len(COLD) // 2]
    lanes = sorted({path.parent.relative_to(s.lab.folder(node)) for path in stored})
    return lanes if len(lanes) == len(s.volumes) else []


async def find_lanes(s: Stage, node: str) -> list[Path]:
    """Waits until the idle node has moved its journals to its data files, and starts the load."""
    lanes = await until(lambda: used_lanes(s, node), f"each volume is stored in a lane of its own at {node}")
    s.load.start()
    await s.must_serve("ab", hold=0.5)
    return s.rng.sample(lanes, len(lanes))


def harm_lane(s: Stage, node: str, lane: Path, how: str, saved: Path | None = None) -> None:
    """Makes all the files of one lane of a stopped node `old`, `missing`, `truncated` or `rotten`."""
    paths = [path for path in s.lab.files(node) if path.parent == s.lab.folder(node) / lane]
    if not paths:
        raise StagingError(f"{node} has no files in {lane}")
    before = len(s.lab.harms)
    for path in paths:
        if how == "rotten":
            s.lab.rot(node, path, [s.rng.randrange(path.stat().st_size) for _ in range(30)])
        else:
            s.lab.harm_file(node, path, how, saved)
    if not any(s.lab.harms[before:]):
        raise StagingError(f"{lane} of {node} is as it was")
    if how == "missing" and lane.name:
        shutil.rmtree(s.lab.folder(node) / lane)


def set_lanes(s: Stage, name: str, *counts: int) -> None:
    """From its next start, the process is to have one of these numbers of lanes, and not the one that it was given before."""
    settings = s.lab.settings(name).read_text()
    line = s.rng.choice([line for count in counts if (line := f"lanes = {count}\n") not in settings])
    s.lab.settings(name).write_text(line + re.sub(r"(?m)^lanes = .*\n", "", settings))


@scenario(lab=LANES, load="later")
async def lane_harmed(s: Stage) -> None:
    """One lane at one site is harmed in each round. Both sites must serve, and nothing may be lost."""
    node = pick_victim(s)
    for lane, how in zip(await find_lanes(s, node), ["old", "missing", s.rng.choice(["rotten", "truncated"])]):
        saved = await s.lab.save_disk(node)
        await s.must_serve("ab", hold=s.rng.choice([0, 2]))
        await s.lab.crash(node)
        harm_lane(s, node, lane, how, saved)
        await s.lab.start(node)
        await s.must_serve("ab")
        await s.recover()
        await s.command("group", "verify", "g")


@scenario(lab=LANES, load="later")
async def lane_old_then_cut(s: Stage) -> None:
    """The preferred site returns into a cut with one lane old or missing. The other site must get the whole group."""
    for lane, how in zip(await find_lanes(s, "a-node-0"), ["old", "missing"]):
        saved = await s.lab.save_disk("a-node-0")
        await s.must_serve("ab", hold=2)
        await s.lab.crash("a-node-0")
        await s.lab.cut("a", "b")
        harm_lane(s, "a-node-0", lane, how, saved)
        await s.lab.start("a-node-0")
        await gather(s.must_refuse("a", 3), s.must_serve("b"))
        await s.recover()


async def harm_a_lane_at_each_site(s: Stage) -> None:
    nodes, lanes = s.lab.names(role="node"), await find_lanes(s, "a-node-0")
    for how in s.rng.sample(["old", "missing"], 2):
        saved = await save_together(s, nodes)
        await s.recover()
        await s.must_serve("ab", hold=2)
        await s.command("wait", "in-sync")
        await s.lab.crash(*nodes)
        for site, lane in zip("ab", s.rng.sample(lanes, 2)):
            for node in s.lab.names(site, "node"):
                harm_lane(s, node, lane, how, saved[node])
        if not await recover_or_promote(s, lossless=False):
            return
        await s.read_everything(s.rng.choice("ab"), "final")


@scenario(lab=LANES, load="later")
async def lanes_harmed_at_both_sites(s: Stage) -> None:
    """Every node crashes, and each site loses a different lane."""
    await harm_a_lane_at_each_site(s)


@scenario(lab=f"{LANES} {TWO_NODES}", group="--copies-per-site 2", load="later")
async def lanes_harmed_at_both_sites_two_copies(s: Stage) -> None:
    await harm_a_lane_at_each_site(s)


@scenario(lab=LANES, load="later")
async def lane_of_survivor_old(s: Stage) -> None:
    """One lane of the only current copy goes back. Its other lanes must not serve, and the other site's image is whole."""
    lanes = await find_lanes(s, "a-node-0")
    await make_survivor(s, hold=1)
    saved = await s.lab.save_disk("a-node-0")
    await s.must_serve("a", hold=3)
    await s.lab.crash("a-node-0")
    harm_lane(s, "a-node-0", lanes[0], s.rng.choice(["old", "missing"]), saved)
    await s.lab.undo_all()
    await s.must_refuse("ab", 5)
    await s.promote("b")


@scenario(lab=LANES)
async def lanes_change_in_number(s: Stage) -> None:
    """Nodes and gateways crash, in sync and as survivors, and return with another number of lanes."""
    for is_split in (False, True, False, True):
        site = s.rng.choice("ab")
        if is_split:
            await s.lab.power_loss(other(site))
            await s.must_serve(site)
        for name in s.lab.names(site, "node") + s.lab.names(site, "gateway"):
            await s.lab.kill(name)
            set_lanes(s, name, 1, 2, 3, 6)
            await s.lab.start(name)
            await s.must_serve(site)
        await s.recover()


@scenario(lab=LANES, load="later")
async def lane_in_wrong_place(s: Stage) -> None:
    """Two lanes' folders change places, one is a copy of its neighbour, or it is the other site's. No answer may be wrong."""
    node = pick_victim(s)
    await find_lanes(s, node)
    for how in s.rng.sample(["swapped", "neighbour", "foreign"], 3):
        peer = await s.lab.save_disk(f"{other(node[0])}-node-0")
        await s.must_serve("ab")
        await s.lab.crash(node)
        own, (first, second) = await s.lab.save_disk(node), s.rng.sample(["lane-1", "lane-2", "lane-3"], 2)
        moves = {"swapped": {first: own / second, second: own / first}, "neighbour": {first: own / second}, "foreign": {first: peer / first}}
        for lane, source in moves[how].items():
            harm_lane(s, node, Path(lane), "missing")
            source.rename(s.lab.folder(node) / lane)
        await s.lab.disk_fault(node, "damaged")  # It may refuse to start, and the operator then empties its folder.
        await s.lab.try_start(node)
        await s.must_serve("ab", hold=3)
        await s.lab.note_exits()
        if node in s.lab.faults.down:
            await s.lab.wipe(node)
        if not await s.recover():
            return
        await s.command("group", "verify", "g")


@scenario(lab=LANES, load="later")
async def lane_without_volumes_lost(s: Stage) -> None:
    """A survivor loses the lane that has no volume. No write was in it, so none may be lost."""
    await find_lanes(s, "a-node-0")
    (idle,) = [path.parent for path in s.lab.files("a-node-0", "journal") if not any(path.parent.glob("data*"))]
    await make_survivor(s)
    await s.lab.crash("a-node-0")
    harm_lane(s, "a-node-0", idle.relative_to(s.lab.folder("a-node-0")), "missing")
    await s.lab.undo_all()
    await s.promote_if_unavailable("a", lossless=True)


async def lines_logged(s: Stage, name: str, count: int) -> None:
    """Returns as soon as a process has logged that many more lines, other than of connections, or after 5 s."""
    log, deadline = s.lab.dir / "logs" / f"{name}.log", s.recorder.now() + 5
    before = log.stat().st_size
    while s.recorder.now() < deadline and sum(b"twinsite_net" not in line for line in log.read_bytes()[before:].splitlines()) < count:
        await sleep(0.001)


async def lanes_part_way(s: Stage, options: str) -> None:
    """Both sites lose power while a site's lanes are being removed or admitted. It returns alone, and must keep the order of writes across them."""
    s.lab.make_volatile(s.rng)
    s.load.start()
    for _ in rounds(s):
        await s.must_serve("ab", hold=0.5)
        await s.lab.cut("a", "b", one_way=s.rng.random() < 0.3)
        if s.rng.random() < 0.75:
            await s.must_serve("a", hold=s.rng.uniform(0, 1))
            await s.lab.heal_all()
        await lines_logged(s, s.rng.choice(s.lab.names("b", "node") + ["witness-0"]), s.rng.randint(1, 10))
        await s.lab.crash(*s.lab.names(role="node"))
        await s.lab.power_loss("a", "b")
        await s.lab.heal_all()
        await s.lab.start("b")
        await s.promote_if_unavailable("b")
        await s.must_serve("b", hold=0)
        if not await s.recover():
            return
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


async def lanes_in_blackouts(s: Stage, options: str) -> None:
    """Both sites lose power in the middle of a write or sync of one lane. If one returns alone, its promotion must lose nothing."""
    s.lab.make_volatile(s.rng)
    s.load.start()
    for _ in rounds(s):
        await s.must_serve("ab", hold=s.rng.uniform(0, 2))
        nodes, site = s.lab.names(role="node"), s.rng.choice("ab")
        first = await s.node_of(site)
        knobs = s.lab.shim.knobs(first)
        file = s.rng.choice(s.lab.files_in_use(first, s.rng.choice(["journal", "data.*", "checkpoint.*", "last-durable"])))
        knobs.error_file, knobs.calls_to_crash = s.lab.only(first, file).encode(), s.rng.randint(1, 4)
        deadline = s.recorder.now() + 3
        while knobs.calls_to_crash and s.recorder.now() < deadline:
            await sleep(0.005)
        await s.lab.crash(*nodes)
        knobs.calls_to_crash = 0
        await s.lab.power_loss("a", "b")
        if s.rng.random() < 0.6:
            await s.lab.start(site)
            await s.promote_if_unavailable(site, lossless=True)
        if not await s.recover():
            return
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


for layout in ("one_copy", "two_copies_standby"):
    lab, group = LAYOUTS[layout]
    register(f"lanes_part_way_{layout}", lanes_part_way, f"{LANES} {lab}", group)
    register(f"lanes_in_blackouts_{layout}", lanes_in_blackouts, f"{LANES} {lab}", group)
