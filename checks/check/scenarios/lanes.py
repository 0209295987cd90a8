"""Faults that strike one lane of a node, and restarts with another number of lanes."""

import re
import shutil
from asyncio import gather, sleep

from recorder.lab import StagingError
from recorder.load import COLD
from recorder.stage import other

from . import TWO_COPIES, scenario
from .disks import make_survivor, pick_victim
from .mishaps import recover_or_promote
from .returns import save_together


def used_lanes(s, node):
    """The folders, within a node's, of the lanes that store group g's volumes: one for each."""
    stored = [path for path in s.lab.files(node, "data*") if path.stat().st_blocks >= len(COLD) // 2]
    lanes = sorted({path.parent.relative_to(s.lab.folder(node)) for path in stored if path.read_bytes().strip(b"\0")})
    if len(lanes) != len(s.volumes):
        raise StagingError(f"{node} has data in {len(lanes)} lanes")
    return lanes


async def find_lanes(s, node):
    """Waits until the idle node has moved its journals to its data files, and starts the load."""
    await sleep(3)
    lanes = used_lanes(s, node)
    s.load.start()
    await s.must_serve("ab", hold=0.5)
    return s.rng.sample(lanes, len(lanes))


def harm_lane(s, node, lane, how, saved=None):
    """Makes all the files of one lane of a stopped node `old`, `missing`, `truncated` or `rotten`."""
    paths = [path for path in s.lab.files(node) if path.parent == s.lab.folder(node) / lane]
    if not paths:
        raise StagingError(f"{node} has no files in {lane}")
    for path in paths:
        if how == "rotten":
            s.lab.rot(node, path, [s.rng.randrange(path.stat().st_size) for _ in range(30)])
        else:
            s.lab.harm_file(node, path, how, saved)
    if how == "missing" and lane.name:
        shutil.rmtree(s.lab.folder(node) / lane)


@scenario(load="later")
async def lane_harmed(s):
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


@scenario(load="later")
async def lane_old_then_cut(s):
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


async def harm_a_lane_at_each_site(s):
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


@scenario(load="later")
async def lanes_harmed_at_both_sites(s):
    """Every node crashes, and each site loses a different lane."""
    await harm_a_lane_at_each_site(s)


@scenario(**TWO_COPIES, load="later")
async def lanes_harmed_at_both_sites_two_copies(s):
    await harm_a_lane_at_each_site(s)


@scenario(load="later")
async def lane_of_survivor_old(s):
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


@scenario()
async def lanes_change_in_number(s):
    """Nodes and gateways crash, in sync and as survivors, and return with another number of lanes."""
    for is_split in (False, True, False, True):
        site = s.rng.choice("ab")
        if is_split:
            await s.lab.power_loss(other(site))
            await s.must_serve(site)
        for name in s.lab.names(site, "node") + s.lab.names(site, "gateway"):
            settings = s.lab.settings(name).read_text()
            line = s.rng.choice([line for count in (1, 2, 3, 6) if (line := f"lanes = {count}\n") not in settings])
            await s.lab.reconfigure(name, line + re.sub(r"(?m)^lanes = .*\n", "", settings))
            await s.must_serve(site)
        await s.recover()
