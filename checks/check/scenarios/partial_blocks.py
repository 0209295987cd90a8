"""Blocks that rot at the site that carries on, while the other site still has all or most of their sectors."""

from asyncio import gather, sleep

from recorder.sectors import MIB

from . import TWO_NODES, scenario
from .rot import BLOCK, OLD, SLOW_LINK, rot_write, write_old_blocks

SMALL_WRITES = 6000  # Each to a block of its own.


async def write_sectors(host, places):
    connection = await host.connect()
    for first in range(0, len(places), 64):
        await gather(*(connection.submit("write", place, 1) for place in places[first : first + 64]))


async def small_writes_and_rot(s, interrupt=None):
    """Every sector of the rotten blocks is intact at one site or the other, so all must be readable after the resync."""
    old, host = await write_old_blocks(s), s.host("writer", "a", s.volumes["g0"])
    holder = await s.node_of("a")
    await s.lab.cut("a", "b")
    await s.write_patiently(host, 0, BLOCK)
    blocks = [start for start in range(MIB, s.volumes["g0"].size, BLOCK) if start not in OLD]
    await write_sectors(host, [start + s.rng.randrange(BLOCK) for start in s.rng.sample(blocks, SMALL_WRITES)])
    await rot_write(s, holder, old)
    await write_sectors(host, [start + n for start in OLD[::BLOCK] for n in s.rng.sample(range(BLOCK), s.rng.randint(0, 3))])
    if interrupt:
        await interrupt(holder)
    if await s.recover():
        await s.command("group", "verify", "g")
        await s.read_everything("a", "final")


@scenario(load="later")
async def small_writes_and_rot_in_cut(s):
    """In a cut, a host writes one sector of thousands of blocks, and then some sectors of blocks that have rotted."""
    await small_writes_and_rot(s)


@scenario(lab=SLOW_LINK, load="later")
async def small_writes_and_rot_and_restarts(s):
    """The same, and the survivor loses power before the resync. Each site then loses power during it."""

    async def restart(holder):
        await sleep(3)
        await s.lab.power_loss(holder)
        for name in s.rng.sample([holder, "b-node-0"], 2):
            await s.lab.undo_all()
            await sleep(s.rng.uniform(1.5, 3))
            await s.lab.power_loss(name)

    await small_writes_and_rot(s, restart)


@scenario(load="later")
async def rot_at_promoted_site_in_comparison(s):
    """Blocks rot at a promoted site. The former survivor has them intact, but has overwritten a few on its own timeline."""
    old, host = await write_old_blocks(s), s.host("writer", "a", s.volumes["g0"])
    overwritten = s.rng.sample(OLD[::BLOCK], 8)
    await s.lab.cut("a", "b")
    for start in overwritten:
        await s.write_patiently(host, start + s.rng.randrange(BLOCK), 1)
    host.drop("goodbye")
    await sleep(3)
    await s.lab.power_loss("a")
    await s.promote("b")
    await rot_write(s, "b-node-0", old)
    host = s.host("restorer", "b", s.volumes["g0"])
    if await s.recover():
        for start in overwritten:  # No copy of these was left, so a read may fail. It must not return what was given up.
            await host.request("read", start, BLOCK)
            await s.write_patiently(host, start, BLOCK)
        await s.command("group", "verify", "g")


async def change_parts(s, host, count, first=0):
    """Writes, trims or zeroes runs of sectors in the old blocks, none of them before a block's sector `first`. Returns the runs."""
    runs = []
    for block in s.rng.choices(OLD[::BLOCK], k=count):
        skipped = s.rng.randrange(first, BLOCK)
        runs.append((block + skipped, s.rng.randint(1, min(3, BLOCK - skipped))))
        op = s.rng.choice(["write", "write", "trim", "zero"])
        if (await host.request(op, *runs[-1]))["result"] != "ok":
            await s.write_patiently(host, *runs[-1])
    return runs


async def parts_and_rot_among_faults(s):
    """Parts of blocks change in a cut, before and after they rot at every copy of the site that carries on. Its nodes restart or
    are drained, and the resync is interrupted. Only the sectors that changed before the rot may need to be written again."""
    host = s.host("writer", "a", s.volumes["g0"])

    async def holders(site):
        return [copy["node"] for copy in (await s.groups())["g"]["copies"] if copy["site"] == site]

    async def restart(site):
        node = s.rng.choice(await holders(site))
        await s.rng.choice([s.lab.power_loss, s.lab.stop])(node)
        await sleep(s.rng.uniform(0, 1.5))
        await s.lab.start(node)

    for _ in range(3):
        old = await write_old_blocks(s)
        await s.lab.cut("a", "b")
        await s.write_patiently(host, 0, BLOCK)
        lost = await change_parts(s, host, 30, first=1)  # `rot_write` finds a block by its first sector.
        await sleep(s.rng.choice([0, 4]))
        for node in await holders("a"):
            await rot_write(s, node, old)
        await change_parts(s, host, 60)
        await s.fill(s.volumes["g1"], range(s.rng.choice([1, 12]) * MIB))
        drained = s.rng.choice(await holders("a") + [None])
        if drained:
            await s.command("node", "drain", drained, expect=None)
        for _ in range(s.rng.randint(0, 2)):
            await sleep(s.rng.uniform(1, 3))
            await restart("a")
            await change_parts(s, host, 10)
        await s.lab.heal_all()
        for _ in range(s.rng.randint(0, 2)):
            await sleep(s.rng.uniform(0, 2))
            await restart(s.rng.choice("ab"))
            await change_parts(s, host, 10)
        await s.recover(wait="settled")
        for run in lost:
            await host.request("read", *run)
            await s.write_patiently(host, *run)
        if not await s.recover():
            return
        await s.command("group", "verify", "g")
        for site in "ab":
            reader = s.host("reader", site, s.volumes["g0"])
            await gather(*[(await reader.connect()).submit("read", start, BLOCK, purpose="final") for start in OLD[::BLOCK]])
            reader.drop()
        if drained:
            await s.command("node", "undrain", drained)


@scenario(lab=f"{SLOW_LINK} {TWO_NODES}", load="later")
async def parts_and_rot_one_copy(s):
    await parts_and_rot_among_faults(s)


@scenario(lab=f"{SLOW_LINK} --nodes-per-site 3", group="--copies-per-site 2", load="later")
async def parts_and_rot_two_copies(s):
    await parts_and_rot_among_faults(s)
