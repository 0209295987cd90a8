"""Returns from a loss of power, with disks that have gone back and with few processes that know better."""

from asyncio import sleep
from contextlib import suppress

from recorder.load import COLD, SCRIPTED
from recorder.sectors import KIB
from recorder.stage import other

from . import TWO_COPIES, scenario
from .hosts import TWO_GATEWAYS
from .mishaps import recover_or_promote, return_in_any_order, rounds
from .mixes import LAYOUTS, register


async def save_together(s, names):
    await s.lab.pause(*names)
    saved = {name: await s.lab.save_disk(name) for name in names}
    await s.lab.resume(*names)
    return saved


async def restore(s, saved):
    for name, folder in saved.items():
        await s.lab.restore_disk(name, folder)


async def restart_without_link(s, options):
    """Both sites crash under load and return without the link. In most rounds some disks of one site have lost their last writes."""
    s.load.start()
    for _ in rounds(s):
        await s.must_serve("ab", hold=s.rng.uniform(0, 2))
        nodes = s.lab.names(s.rng.choice("ab"), "node")
        saved = await save_together(s, s.rng.sample(nodes, s.rng.choice([0, 1, len(nodes), len(nodes)])))
        await sleep(s.rng.choice([0.02, 0.1, 0.3]))
        await s.lab.crash(*s.lab.names(role="node"), *s.lab.names(role="gateway"))
        await restore(s, saved)
        await s.lab.cut("a", "b")
        for name in s.rng.sample(sorted(s.lab.faults.down), len(s.lab.faults.down)):
            await s.lab.start(name)
            await sleep(s.rng.choice([0, 0, 0, 1.5]))
        await (sleep(s.rng.uniform(0, 5)) if saved or "--shards" in options else s.must_serve())
        if not await recover_or_promote(s, lossless=False):
            return
        await s.read_everything(s.rng.choice("ab"), "final")
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


@scenario(**TWO_COPIES, load="later")
async def restart_without_link_one_whole_log(s):
    """Three of four disks lose their last writes as both sites crash. The fourth is the first to return, and the link stays down."""
    nodes, host = s.lab.names(role="node"), s.host("writer", "a", s.volumes["g0"])
    for whole in s.rng.sample(nodes, len(nodes)):
        await s.write_patiently(host, SCRIPTED.start, 4 * KIB)
        saved = await save_together(s, [node for node in nodes if node != whole])
        for start in SCRIPTED[:: 4 * KIB][:3]:
            await s.write_patiently(host, start, 4 * KIB)
        await s.lab.crash(*nodes, *s.lab.names(role="gateway"))
        await restore(s, saved)
        await s.lab.cut("a", "b")
        await s.lab.start(whole)
        await sleep(2)
        await s.lab.start(*sorted(s.lab.faults.down))
        await sleep(4)
        for site in "ab":
            with suppress(ConnectionError):
                reader = s.host("reader", site, s.volumes["g0"])
                await (await reader.connect(patience=0)).submit("read", SCRIPTED.start, 12 * KIB)
                reader.drop()
        if not await recover_or_promote(s, lossless=True):
            return
        await s.load.stop()
        await s.read_everything(s.rng.choice("ab"), "final")


async def trims_at_survivor(s, options):
    """A survivor trims and zeroes old data during a resync, and is lost at any moment of it. The promoted image must have none of that."""
    s.load.start()
    for _ in rounds(s):
        survivor = s.rng.choice("ab")
        for volume in s.volumes.values():
            await s.fill(volume, COLD, site=survivor)
        await s.command("resync", "cap", s.rng.choice(["1MiB/s", "4MiB/s"]))
        await s.lab.power_loss(other(survivor))
        await s.must_serve(survivor, hold=1)
        hosts = [s.host("trimmer", survivor, volume) for volume in s.volumes.values()]
        for step in range(s.rng.randint(20, 60)):
            if step == 10:
                await s.lab.start(other(survivor))
            count = s.rng.choice([1, 4 * KIB, 64 * KIB, 512 * KIB])
            await s.rng.choice(hosts).request(s.rng.choice(["trim", "zero"]), s.rng.choice(COLD[: -count : 4 * KIB]), count)
            await sleep(0.05)
        await s.lab.power_loss(survivor)
        for host in hosts:
            host.drop()
        await s.rng.choice([s.lab.kill, s.lab.power_loss])(*s.lab.names(other(survivor), "node")[: s.rng.randint(0, 2)])
        await s.lab.start(*[name for name in s.lab.names(other(survivor)) if name in s.lab.faults.down])
        await s.promote_if_unavailable(other(survivor))
        await s.command("resync", "cap", "none")
        await return_in_any_order(s)
        if not await s.recover():
            return
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


@scenario(lab=TWO_GATEWAYS, load="later")
async def only_idle_gateway_remembers(s):
    """The nodes, the witness and the catalog all go back. The gateway that took the later writes has restarted, and no host uses it."""
    names = s.lab.names(role="node") + ["witness-0", "manager-0"]
    for is_split in (False, True):
        site = s.rng.choice("ab")
        host = s.host("writer", site, s.volumes["g0"], gateway=1)
        saved = await save_together(s, names)
        await s.recover()
        if is_split:
            await s.lab.power_loss(other(site))
        for start in SCRIPTED[:: 4 * KIB][:200]:
            await s.write_patiently(host, start, 4 * KIB)
        host.drop()
        await s.lab.power_loss("a", "b", "witness")
        await restore(s, saved)
        await s.lab.undo_all()
        await sleep(5)
        for reader in "ab":
            await s.read_everything(reader)
        if not await recover_or_promote(s, lossless=False):
            return
        await s.load.stop()


@scenario(load="later")
async def one_write_lost_as_gateway_crashes(s):
    """Both sites lose one write that the witness has not heard of, and its gateway crashes with them. The read is sent at once, through that gateway."""
    nodes, host = ["a-node-0", "b-node-0"], s.host("writer", "a", s.volumes["g0"])
    await s.write_patiently(host, SCRIPTED.start, 4 * KIB)
    await sleep(1.5)
    await s.lab.pause("witness-0")
    saved = {node: await s.lab.save_disk(node) for node in nodes}
    await s.write_patiently(host, SCRIPTED.start, 4 * KIB)
    await s.lab.crash("witness-0", "a-gateway-0", *nodes)
    host.drop()
    await restore(s, saved)
    for name in "witness-0", "a-gateway-0", *nodes:
        await s.lab.start(name)
    reader, deadline = s.host("reader", "a", s.volumes["g0"]), s.recorder.now() + 12
    while s.recorder.now() < deadline:
        with suppress(ConnectionError):
            if (await reader.request("read", SCRIPTED.start, 4 * KIB))["result"] == "ok":
                break
        await sleep(0.05)
    reader.drop()
    await recover_or_promote(s, lossless=False)


for layout in ("one_copy", "two_copies_standby", "two_shards"):
    register(f"restart_without_link_{layout}", restart_without_link, *LAYOUTS[layout])
    register(f"trims_at_survivor_{layout}", trims_at_survivor, *LAYOUTS[layout])
