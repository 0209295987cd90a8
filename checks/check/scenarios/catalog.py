"""A catalog that has forgotten groups, or is damaged. Each scenario ends with the operator restoring a good backup."""

import re
from asyncio import sleep

from recorder.lab import StagingError
from recorder.load import SCRIPTED, VOLUME_SIZE
from recorder.sectors import SECTOR

from . import TWO_NODES, scenario


async def back_up(s, name="backup"):
    await s.command("catalog", "backup", s.lab.scratch / name)
    return s.lab.scratch / name


async def empty_catalog(s):
    await s.lab.kill("manager-0")
    await s.lab.wipe("manager-0")
    await s.lab.start("manager-0")
    await sleep(2)


async def restore(s, backup):
    await empty_catalog(s)
    await s.command("catalog", "restore", backup)


def rot_volume_ids(s, paths):
    """Flips the lowest bit of the last digit of every volume's id, so that the text stays well formed."""
    places = {path: [found.end() - 1 for found in re.finditer(rb'"spec":\s*\{\s*"id":\s*\d+', path.read_bytes())] for path in paths}
    if not any(places.values()):
        raise StagingError("the volumes' ids are not stored as text")
    for path, offsets in places.items():
        s.lab.rot("manager-0", path, offsets, bit=1)


async def read_both_sites(s):
    """Errors are allowed here, and wrong data is not."""
    await sleep(4)
    for site in "ab":
        await s.read_everything(site)


@scenario(lab=TWO_NODES, load="later")
async def catalog_forgets_group_then_drain(s):
    """The restored backup is older than a group. Its nodes are retired by the runbook, for as long as each command succeeds."""
    older = await back_up(s, "older")
    await s.create_group("h", "a", volumes=1)
    await s.command("wait", "in-sync")
    nodes, newer = [copy["node"] for copy in (await s.groups())["h"]["copies"]], await back_up(s)
    await restore(s, older)

    async def retire(node):
        for step in (("node", "drain", node), ("wait", "settled", "--timeout", "20s"), ("node", "remove", node)):
            if (await s.command(*step, expect=None)).code:
                await s.command("node", "undrain", node, expect=None)
                return False
        s.lab.retired.add(node)
        await s.lab.kill(node)
        await s.lab.wipe(node)
        return True

    for node in nodes:
        await s.lab.disk_fault(node, "damaged")  # A node that has been removed may exit.
        if not await retire(node):
            break
    await s.command("catalog", "restore", newer, expect=None)
    await s.read_everything("a", "final")


@scenario()
async def catalog_empty_then_cut(s):
    """While writes are at one site only, a manager that has forgotten their group must not say that all is in sync."""
    backup = await back_up(s)
    await empty_catalog(s)
    await s.lab.cut("a", "b")
    await s.must_serve("a", hold=3)
    await s.command("wait", "in-sync", "--timeout", "3s", expect="refusal")
    await s.command("catalog", "restore", backup)
    await s.must_serve("a", hold=4)


@scenario(load="later")
async def catalog_empty_then_import(s):
    """A provisioning job creates the volumes again. Hosts must not be given empty ones under the old names."""
    backup, table = await back_up(s), s.lab.scratch / "volumes.csv"
    rows = [f"g,{name},{VOLUME_SIZE * SECTOR},a\n" for name in s.volumes]
    table.write_text("group,volume,size_bytes,prefer_site\n" + "".join(rows))
    await empty_catalog(s)
    await s.command("volume", "import", table, expect=None)
    await read_both_sites(s)
    await s.command("catalog", "restore", backup)


@scenario()
async def catalog_empty_then_backup(s):
    """The nightly backup runs on an empty catalog. It must not replace the good one with one that lacks the group."""
    backup = await back_up(s)
    await empty_catalog(s)
    await s.command("catalog", "backup", backup, expect=None)
    await restore(s, backup)


@scenario(load="later")
async def catalog_rot(s):
    """Bits flip in the catalog of a manager that was stopped cleanly. As in docs/deploying.md, it serves no metrics."""
    await s.lab.reconfigure("manager-0", re.sub(r"(?m)^metrics = .*\n", "", s.lab.settings("manager-0").read_text()))
    await s.recover()
    backup = await back_up(s)
    await s.lab.stop("manager-0")
    await s.lab.disk_fault("manager-0", "damaged")
    rot_volume_ids(s, s.lab.files("manager-0"))
    await s.lab.try_start("manager-0")
    await read_both_sites(s)
    await restore(s, backup)


@scenario(load="later")
async def catalog_backup_rot(s):
    """One bit of a backup turns the name g2 into g3, a volume that was created after it."""
    rotten = await back_up(s, "rotten")
    await s.fill(await s.create_volume("g3", "g"), SCRIPTED)
    good, at = await back_up(s), rotten.read_bytes().find(b'"g2"')
    if at < 0:
        raise StagingError("the backup does not hold the volume's name as text")
    s.lab.rot("manager-0", rotten, [at + 2], bit=1)
    await empty_catalog(s)
    await s.command("catalog", "restore", rotten, expect=None)
    await read_both_sites(s)
    await restore(s, good)


@scenario(load="later", shim=True)
async def catalog_sync_fails_in_delete(s):
    """A deletion fails, and the volume is still listed as ready. What hosts then write must outlive the manager's restart."""
    volume = await s.create_volume("x", "g")
    await sleep(3)
    async with s.lab.failing("manager-0", "sync", "catalog"):
        deleted = await s.command("volume", "delete", "x", expect=None)
        await sleep(10)
    listing = await s.command("volume", "list", expect=None)
    if deleted.code == 0 or not re.search(r"(?m)^x\b.*\bready\b", listing.stdout):
        del s.volumes["x"]
        return
    await s.fill(volume, SCRIPTED)
    await s.lab.stop("manager-0")
    await s.lab.start("manager-0")
    await sleep(8)
    await s.read_everything("a", "final")
