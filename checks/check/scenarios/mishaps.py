"""Harm to a disk, or an operator's command, at a random moment among other faults."""

import contextlib
import errno
import shutil
from asyncio import sleep

from recorder.lab import StagingError
from recorder.sectors import MIB, SECTOR
from recorder.shim import CALLS
from recorder.stage import other

from . import TWO_COPIES, TWO_NODES, TWO_SHARDS, guest_scenario, scenario
from .catalog import back_up, empty_catalog
from .disks import harm_any_file
from .hosts import TWO_GATEWAYS, begin_writing, blocks, cut_off, read_back, send, take_over, write
from .rot import must_keep, rot_write, write_old_blocks
from .soaks import SECONDS, random_fault

STANDBY = "--witnesses 2"


def rounds(s):
    deadline = s.recorder.now() + SECONDS
    while s.recorder.now() < deadline:
        yield


async def some_faults(s, most):
    for _ in range(s.rng.randint(0, most)):
        await random_fault(s)
        await sleep(s.rng.choice([0, 0.3, 1, 2]) * s.rng.uniform(0.8, 1.3))


async def change_members(s):
    """A fault after which some copies go on without the others."""
    lab, rng = s.lab, s.rng
    node, site = rng.choice(lab.names(role="node")), rng.choice("ab")
    await rng.choice([lambda: lab.cut("a", "b"), lambda: lab.power_loss(site), lambda: lab.kill(node)])()
    await sleep(rng.uniform(0.8, 3))


async def return_in_any_order(s):
    """Starts the processes one at a time while the cuts last, so that those that know least may meet first."""
    await s.lab.note_exits()
    for name in list(s.lab.faults.disks):
        await s.lab.disk_fault(name, "none")
    if s.rng.random() < 0.5:
        await s.lab.heal_all()
    down = sorted(s.lab.faults.down)
    for name in s.rng.sample(down, len(down)):
        await s.lab.start(name)
        await sleep(s.rng.choice([0, 0, 1.5, 2.5]))
    await s.lab.undo_all()


async def recover_or_promote(s, lossless):
    """Promotes a site if the group stays unavailable for 10 s with every process back. Returns whether all is then in sync."""
    await s.lab.undo_all()
    began = s.recorder.now()
    while (await s.groups()).get("g", {}).get("state") != "in-sync" and s.recorder.now() < began + 10:
        await sleep(0.3)
    await s.promote_if_unavailable(s.rng.choice("ab"), lossless=lossless)
    return await s.recover()


async def one_bad_disk(s):
    """In each round one process returns on an old or empty disk, also if it has writes that no other has."""
    for _ in rounds(s):
        name = s.rng.choice(s.lab.names(role="node") * 2 + s.lab.names(role="witness"))
        moment, saved = s.rng.choice(["before", "during", "never"]), None
        if moment == "before":
            saved = await s.lab.save_disk(name)
        await some_faults(s, 1)
        await change_members(s)
        if moment == "during":
            saved = await s.lab.save_disk(name)
            await sleep(s.rng.choice([0.02, 0.5, 2]))
        await some_faults(s, 2)
        if s.rng.random() < 0.3:
            await s.lab.undo_all()
            await sleep(s.rng.uniform(0.2, 1.5))
        await s.lab.kill(name)
        await (s.lab.restore_disk(name, saved) if saved else s.lab.wipe(name))
        await return_in_any_order(s)
        if not await recover_or_promote(s, lossless=name.startswith("witness")):
            return


@scenario()
async def mishap_bad_disk(s):
    await one_bad_disk(s)


@scenario(**TWO_COPIES)
async def mishap_bad_disk_two_copies(s):
    await one_bad_disk(s)


@scenario(lab=STANDBY)
async def mishap_bad_disk_standby(s):
    await one_bad_disk(s)


@scenario(lab=f"{TWO_NODES} {STANDBY}", group="--copies-per-site 2")
async def mishap_bad_disk_two_copies_standby(s):
    await one_bad_disk(s)


async def site_lost_for_good(s):
    """In each round a site is lost among other faults, and the other is promoted if need be. The lost site then turns up."""
    for _ in rounds(s):
        await some_faults(s, 1)
        await change_members(s)
        await some_faults(s, 2)
        if s.rng.random() < 0.5:
            await s.lab.undo_all()
            await sleep(s.rng.uniform(0, 1.2))
        lost = s.rng.choice("aab")
        await s.lab.power_loss(lost)
        if s.rng.random() < 0.3:
            name = s.rng.choice(s.lab.names(role="witness") + ["manager-0"])
            await s.lab.power_loss(name)
            if name != "manager-0":
                await s.lab.wipe(name)
        s.lab.retired = set(s.lab.names(lost))
        await s.lab.undo_all()
        s.lab.retired = set()
        await sleep(6)
        group = (await s.groups()).get("g", {})
        promotes = group.get("state") == "unavailable" and other(lost) in [plan["site"] for plan in group["promotions"]]
        if promotes:
            await s.promote(other(lost), older=True)
            await s.must_serve(other(lost))
        await return_in_any_order(s)
        if not await s.recover():
            return
        if promotes:
            await s.export_diverged(expect=None)
            await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


@scenario()
async def mishap_site_lost(s):
    await site_lost_for_good(s)


@scenario(**TWO_COPIES)
async def mishap_site_lost_two_copies(s):
    await site_lost_for_good(s)


@scenario(lab=f"{TWO_NODES} {STANDBY}", group="--copies-per-site 2")
async def mishap_site_lost_two_copies_standby(s):
    await site_lost_for_good(s)


@scenario(lab=f"{TWO_NODES} {STANDBY}", group="--shards 2")
async def mishap_site_lost_two_shards_standby(s):
    await site_lost_for_good(s)


@scenario()
async def mishap_joiner_loses_file(s):
    """One file of the returning copy goes back, vanishes or is cut short, before, during or just after its admission."""
    for _ in rounds(s):
        await s.command("resync", "cap", "8MiB/s")
        await s.lab.cut("a", "b")
        await s.must_serve("a")
        await s.lab.heal("a", "b")
        await sleep(s.rng.uniform(0, 1))
        saved = await s.lab.save_disk("b-node-0")
        await sleep(s.rng.uniform(0, 1.5))
        await s.command("resync", "cap", "none")
        await sleep(s.rng.uniform(0, 1))
        await s.rng.choice([s.lab.kill, s.lab.power_loss])("b-node-0")
        how = s.rng.choice(["old", "old", "missing", "truncated"])
        harm_any_file(s, "b-node-0", how, saved)
        shutil.rmtree(saved)
        if not await s.recover():
            return
        if how == "old":  # Only reading a block can show that it is old.
            await s.read_everything("b")
            await s.command("group", "verify", "g")
        await s.lose_site("a")
        await s.recover()


async def wipe_what_check_allows(s):
    """The operator stops nodes, and wipes each that `node check` passes, as the runbook says. Nothing may be lost."""
    for _ in rounds(s):
        await change_members(s)
        await some_faults(s, 2)
        if s.rng.random() < 0.4:
            await s.lab.undo_all()
            await sleep(s.rng.uniform(0, 1.5))
        for node in s.rng.sample(s.lab.names(role="node"), 2):
            await s.lab.kill(node)
            await sleep(s.rng.choice([0, 0, 1, 3]))
            if s.lab.faults.runs("manager-0") and not (await s.command("node", "check", node, expect=None)).code:
                await s.lab.wipe(node)
        await return_in_any_order(s)
        if not await recover_or_promote(s, lossless=True):
            return


@scenario()
async def mishap_node_check(s):
    await wipe_what_check_allows(s)


@scenario(**TWO_COPIES)
async def mishap_node_check_two_copies(s):
    await wipe_what_check_allows(s)


@scenario(**TWO_SHARDS)
async def mishap_node_check_two_shards(s):
    await wipe_what_check_allows(s)


@scenario(shim=True)
async def mishap_disk_errors(s):
    """A few calls to one disk fail in each round, while it serves, recovers or resyncs. Nothing may be lost."""
    for _ in rounds(s):
        name = s.rng.choice(s.lab.names(role="node") * 2 + ["witness-0"])
        await change_members(s)
        call, file = s.rng.choice(["read"] + CALLS), s.rng.choice(["", "data", "index", "journal", "checkpoint"])
        error = s.rng.choice([errno.EIO, errno.ENOSPC]) if call == "write" else errno.EIO
        if s.rng.random() < 0.5:
            await s.lab.power_loss(name)
        with contextlib.suppress(StagingError):  # It may make no such call, or refuse to start.
            async with s.lab.failing(name, call, file if "node" in name else "", s.rng.randint(1, 3), error=error):
                if s.rng.random() < 0.5:
                    await s.lab.heal_all()
                for down in sorted(s.lab.faults.down):
                    await s.lab.try_start(down)
                await sleep(3)
        await s.lab.power_loss(name)
        if not await s.recover():
            return


@scenario(lab="--nodes-per-site 3 --repair-after 4s")
async def mishap_rot_and_moves(s):
    """In each round some old blocks rot in one copy, unnoticed, before faults and perhaps a drain of either copy."""
    for _ in rounds(s):
        old = await write_old_blocks(s)
        await rot_write(s, await s.node_of(s.rng.choice("ab")), old)
        drained = await s.node_of(s.rng.choice("ab")) if s.rng.random() < 0.6 else None
        if drained:
            await s.command("node", "drain", drained)
        for _ in range(2):
            await change_members(s)
            await some_faults(s, 2)
            await s.lab.undo_all()
            await sleep(s.rng.uniform(0, 2))
        if not await s.recover():
            return
        if drained:
            await s.command("node", "undrain", drained)
        await s.command("wait", "settled", "--timeout", "20s", expect=None)
        await s.command("group", "verify", "g", expect=None)
        await must_keep(s, old)
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


@guest_scenario(also_without=True, lab=TWO_GATEWAYS)
async def mishap_name_used_again(s):
    """A volume is deleted and made again while a site or a gateway misses both. No host may be given the other's data."""
    volume = await s.create_volume("x", "g", "--access", "shared", size=16 * MIB)
    for round in range(1, 7):
        old = [s.guest(f"old-{round}-{site}", site, volume, gateway=1, seat=site) for site in "ab"]
        for host in old:
            await begin_writing(s, host, blocks(0))
        await (s.lab.cut("a", "b") if round % 2 else s.lab.power_loss("b-node-0"))
        await s.must_serve("a", hold=0)
        await (s.lab.pause("b-gateway-1") if round % 3 else s.lab.cut("b-gateway-1", "manager-0"))
        held_up = await send(old[1], blocks(1))
        del s.volumes[volume.name]
        await s.command("volume", "delete", "x", "--force")
        await s.command("volume", "create", "x", "--group", "g", "--size", 16 * MIB * SECTOR, "--access", "shared")
        volume = s.track_volume(f"x-{round}", "g", 16 * MIB, loaded=False)
        volume.export = "x"
        new = s.host(f"new-{round}", "a", volume, gateway=1)
        await begin_writing(s, new, blocks(2))
        await s.recover()
        await held_up
        for host in old:
            if host.is_connected or s.kind_of_guest:  # Without a grant, a new connection would reach the new volume.
                with contextlib.suppress(ConnectionError):
                    await host.connect(patience=1)
                    await write(host, blocks(2))
            host.drop()
        await sleep(1)
        for site in "ab":
            await read_back(s.host("reader", site, volume, gateway=1))


@scenario(lab=TWO_GATEWAYS)
async def mishap_catalog_adopted_in_split(s):
    """The catalog is lost during a split, and is adopted while the survivor is off. Its writes must still be shown as at risk."""
    backup = await back_up(s)
    grown = await s.create_volume("grown", "g", size=MIB)
    await s.lab.power_loss("b")
    await s.must_serve("a")
    await s.command("volume", "grow", "grown", "--size", "8MiB")
    grown.size = 8 * MIB
    await s.fill(grown, range(grown.size))
    await s.lab.power_loss("a")
    await s.lab.start("b")
    await empty_catalog(s)
    await s.command("catalog", "adopt", expect=None)
    await s.command("wait", "in-sync", "--timeout", "2s", expect="refusal")
    await s.must_refuse("b", 2)
    await s.lab.start("a")
    await s.must_serve("a", hold=3)
    await s.command("catalog", "adopt", expect=None)
    await s.command("catalog", "restore", backup)


@scenario(**TWO_COPIES)
async def site_returns_alone_promoted(s):
    """The runbook says that this promotion loses nothing if the site's disks are sound."""
    for site in s.rng.sample("ab", 2):
        await s.lab.crash(*s.lab.names(role="node"))
        await s.lab.power_loss("a", "b")
        await s.lab.start(site)
        await s.promote_if_unavailable(site, lossless=True)
        await s.must_serve(site)
        if not await s.recover():
            return


@scenario(lab=STANDBY)
async def promotions_back_and_forth(s):
    """Each promoted site is lost in its turn, some time into the other's resync, and the other is promoted."""
    site = "a"
    await s.command("resync", "cap", "2MiB/s")
    await s.lab.cut("a", "b")
    for round in range(4):
        await s.must_serve(site, hold=2)
        await s.lab.undo_all()
        await sleep(s.rng.uniform(2, 4))
        await s.lab.power_loss(site)
        site = other(site)
        await s.must_refuse(site, 3)
        await s.promote(site, older=True, abandoned=round > 0)
    await s.command("resync", "cap", "none")


@scenario(**TWO_SHARDS)
async def shard_lost_at_both_sites(s):
    """The volumes of a shard that has no image give errors and never zeros, and giving them up costs the others nothing."""
    nodes = [await s.node_of(site, 1) for site in "ab"]
    await s.lab.crash(*nodes)
    await s.lab.wipe(*nodes)
    await s.lab.start(*nodes)
    await sleep(6)
    await s.load.stop()
    await s.command("group", "promote", "g", "--site", "a", "--accept-data-loss", expect="refusal")
    for volume in (await s.lab.twinsite("volume", "list", "--json")).json()["volumes"]:
        if volume["shard"] == 1:
            del s.volumes[volume["name"]]
    await s.promote("a", "--give-up-lost-volumes", lossless=True)


@guest_scenario(lab=TWO_GATEWAYS)
async def exclusive_release_spares_no_connection(s):
    """`volume release` leaves the volume without a holder. A fenced host stays fenced, with the writes that are held up in its gateway."""
    volume = await s.create_volume("x", "g", "--access", "exclusive")
    for round in range(2):
        old, new = s.guest(f"old-{round}", "b", volume, gateway=1), s.guest(f"new-{round}", "a", volume, gateway=1)
        await begin_writing(s, old, blocks(round))
        await (cut_off(s, "b-gateway-1") if round else s.lab.pause("b-gateway-1"))
        held_up = await send(old, blocks(round))
        await take_over(s, old, new, blocks(round))
        await s.command("volume", "release", "x")
        await s.recover()
        await held_up
        await write(old, blocks(round))
        await read_back(new)
        old.drop()
        new.drop()


@guest_scenario(lab=TWO_GATEWAYS)
async def fences_outlive_disks(s):
    """A takeover and a detachment are made at a survivor. Then the catalog goes back, and each node is refilled in turn."""
    exclusive, shared = await s.create_volume("x", "g", "--access", "exclusive"), await s.create_volume("y", "g", "--access", "shared")
    await s.command("volume", "attach", "y", "--host", "b-gateway-1")
    await sleep(2)
    olds = [s.guest(f"old-{volume.name}", "b", volume, gateway=1, seat=seat) for volume, seat in ((exclusive, None), (shared, "old"))]
    news = [s.guest(f"new-{volume.name}", "a", volume, gateway=1, seat=seat) for volume, seat in ((exclusive, None), (shared, "new"))]
    for old in olds:
        await begin_writing(s, old, blocks(0))
    saved = await s.lab.save_disk("manager-0")
    await s.lab.cut("b-gateway-1", "manager-0")
    await s.lab.cut("a", "b")
    await s.must_serve("a")
    await take_over(s, olds[0], news[0], blocks(0))
    await s.command("volume", "detach", "y", "--host", "b-gateway-1")
    s.fence(olds[1], s.recorder.now(), s.recorder.now())
    await write(news[1], blocks(0))
    await s.lab.kill("manager-0")
    await s.lab.restore_disk("manager-0", saved)
    for name in (None, "a-node-0", "b-node-0", "b-gateway-1"):
        if name:
            await s.lab.kill(name)
            await s.lab.wipe(name)
        await s.recover()
        for old, new in zip(olds, news):
            with contextlib.suppress(ConnectionError):
                await write(old, blocks(0))
            await read_back(new)
