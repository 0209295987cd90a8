"""Rot at one site, together with cuts, drains and repairs that could spread it to the only good copy."""

from asyncio import gather, sleep

from recorder import sectors
from recorder.lab import StagingError
from recorder.load import SCRIPTED, VOLUME_SIZE
from recorder.sectors import KIB, MIB, SECTOR

from . import TWO_NODES, scenario

OLD = SCRIPTED[: 400 * KIB]  # Written while both sites are in sync, and never again.
BLOCK = 4 * KIB
SLOW_LINK = "--bandwidth 40Mbit --compress false"


async def until(condition, what, seconds=30):
    for _ in range(seconds * 10):
        if found := await condition():
            return found
        await sleep(0.1)
    raise StagingError(f"timed out waiting until {what}")


async def write_old_blocks(s):
    return await s.write_patiently(s.host("writer", "a", s.volumes["g0"]), OLD.start, len(OLD))


async def rot_write(s, node, write):
    """Waits until a write is in a node's data files, and flips a bit in each of its blocks there."""
    number, starts = s.volumes[write["volume"]].number, range(write["start"], write["start"] + write["count"], BLOCK)
    headers = {sectors.encode(number, start, 1, write["id"])[:24] for start in starts}

    async def locate():
        found = {}
        for path in s.lab.glob(node, "data*"):
            data = path.read_bytes()
            found[path] = [at + 100 for at in range(0, len(data), SECTOR) if data[at : at + 24] in headers]
        return found if sum(map(len, found.values())) >= len(headers) else None

    for path, offsets in (await until(locate, f"{node} has the write in its data files")).items():
        s.lab.rot(node, path, offsets)


async def cut_again_in_resync(s):
    async def resyncing():
        return ((await s.groups())["g"]["resync"] or {}).get("copied_bytes", 0) > 4 << 20

    await s.lab.heal("a", "b")
    await until(resyncing, "the resync is under way")
    await s.lab.cut("a", "b")
    await sleep(3)


async def must_keep(s, write):
    """Each block of the write is read back, or else is in the export of diverged data, from which the operator restores it."""
    host = s.host("reader", "b", s.volumes[write["volume"]])
    connection = await host.connect()
    reads = await gather(*(connection.submit("read", start, BLOCK) for start in OLD[::BLOCK]))
    missing = {sector for read in reads if read["result"] != "ok" for sector in range(read["start"], read["start"] + BLOCK)}
    if not missing:
        return
    for extent in await s.export_diverged(expect=None):
        start = extent["start"]
        for count, value in extent["saw"]:
            if value == write["id"]:
                missing -= set(range(start, start + count))
            start += count
    if missing:
        why = f"{len(missing)} sectors that one copy held intact can be neither read nor exported"
        s.recorder.add("unreadable", purpose="final", why=why, t=s.recorder.now())
    await write_old_blocks(s)


@scenario(lab=SLOW_LINK, load="later")
async def rot_and_second_cut(s):
    """Blocks that site b holds intact rot at the survivor, as does one that it lacks. The link fails again in the resync."""
    old, host = await write_old_blocks(s), s.host("writer", "a", s.volumes["g0"])
    await s.lab.cut("a", "b")
    new = await s.write_patiently(host, 0, BLOCK)
    for area in (range(MIB, OLD.start), range(SCRIPTED.stop, VOLUME_SIZE)):
        await s.fill(s.volumes["g0"], area)
    for write in (old, new):
        await rot_write(s, "a-node-0", write)
    await cut_again_in_resync(s)
    await s.recover()
    await s.command("group", "verify", "g", expect=None)
    await must_keep(s, old)
    await s.write_patiently(host, 0, BLOCK)  # No copy of this block was left.


@scenario(lab=SLOW_LINK, load="later")
async def data_files_lost_and_two_cuts(s):
    """Site a's node loses its data files. The link fails before the refill has ended, and again in the resync."""
    volume, backlog = await s.create_volume("big", "g", size=3 * VOLUME_SIZE), range(2 * VOLUME_SIZE, 3 * VOLUME_SIZE)
    await s.fill(volume, range(VOLUME_SIZE))
    await sleep(4)
    await s.lab.kill("a-node-0")
    for path in s.lab.files("a-node-0", "data*"):
        s.lab.harm_file("a-node-0", path, "missing")
    await s.lab.start("a-node-0")
    await sleep(3)
    await s.lab.cut("a", "b")
    await sleep(3)
    (winner,) = (await s.groups())["g"]["serving_sites"] or "b"
    host = s.host("writer", winner, volume)
    await s.write_patiently(host, VOLUME_SIZE - 1, 1)
    await s.fill(volume, backlog, site=winner)
    await cut_again_in_resync(s)
    if await s.recover():
        await s.write_patiently(host, VOLUME_SIZE - BLOCK, BLOCK)  # The rest of this block may have been at neither site.
        await s.command("group", "verify", "g")
        await s.read_everything("b", "final")


@scenario(lab=f"{TWO_NODES} --repair-after 3s", load="later")
async def rot_and_repair(s):
    """A node's copy is rebuilt from one that has rotted. The node then returns with the only good blocks."""
    old, whole = await write_old_blocks(s), await s.node_of("a")
    await rot_write(s, await s.node_of("b"), old)
    await s.lab.kill(whole)
    await sleep(10)
    await s.lab.start(whole)
    await sleep(3)
    await s.command("wait", "settled", "--timeout", "20s", expect=None)
    await s.command("group", "verify", "g", expect=None)
    await must_keep(s, old)


@scenario(lab=TWO_NODES, load="later")
async def rot_and_cut_in_drain(s):
    """The link fails for a moment while the node with the only good blocks is drained."""

    async def moving():
        return len((await s.groups())["g"]["copies"]) == 3

    old, whole = await write_old_blocks(s), await s.node_of("b")
    await rot_write(s, await s.node_of("a"), old)
    await s.command("resync", "pause")
    await s.command("node", "drain", whole)
    await until(moving, "the move has begun")
    await sleep(1)
    await s.lab.cut("a", "b")
    await s.write_patiently(s.host("writer", "a", s.volumes["g1"]), 0, MIB)
    await sleep(2)
    await s.lab.heal("a", "b")
    await sleep(3)
    await s.command("resync", "resume")
    await s.command("wait", "settled", "--timeout", "30s", expect=None)
    await s.command("group", "verify", "g", expect=None)
    await must_keep(s, old)


async def replace_last_good_copy(s, choose, replacement_is_down):
    """Blocks rot on three copies. The fourth is away until it is replaced, and returns before any member has read them."""

    async def holders():
        return {copy["node"] for copy in (await s.groups())["g"]["copies"] if not copy["leaving"]}

    async def replacements():
        return await holders() - before

    before = await holders()
    old, good = await write_old_blocks(s), choose(node for node in before if node.startswith("b-"))
    for node in before - {good}:
        await rot_write(s, node, old)
    s.load.start()
    await s.command("resync", "pause")
    await s.lab.kill(good)
    (replacement,) = await until(replacements, "the copy has been replaced")
    if replacement_is_down:
        await s.lab.kill(replacement)
    await s.lab.start(good)
    await sleep(6)
    await s.command("resync", "resume")
    await s.recover(wait="settled")
    await s.command("group", "verify", "g", expect=None)
    await must_keep(s, old)


TWO_COPIES = dict(lab="--nodes-per-site 3 --repair-after 4s", group="--copies-per-site 2", load="later")


@scenario(**TWO_COPIES)
async def two_copies_last_good_copy_replaced(s):
    """The last good copy of some blocks returns while its replacement is being built."""
    await replace_last_good_copy(s, min, replacement_is_down=False)


@scenario(**TWO_COPIES)
async def two_copies_last_good_copy_replaced_by_lower_id(s):
    """The same on a node whose id is above its replacement's, so that neither dials the other."""
    spare = {f"b-node-{n}" for n in range(3)} - {copy["node"] for copy in (await s.groups())["g"]["copies"]}
    if spare == {"b-node-2"}:
        await s.command("node", "drain", "b-node-0")
        await s.command("wait", "settled", "--timeout", "60s")
        await s.command("node", "undrain", "b-node-0")
    await replace_last_good_copy(s, max, replacement_is_down=False)


@scenario(**TWO_COPIES)
async def two_copies_last_good_copy_replacement_down(s):
    """The same while the replacement is down."""
    await replace_last_good_copy(s, min, replacement_is_down=True)
