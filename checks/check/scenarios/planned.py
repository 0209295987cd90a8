"""Planned work under load: rolling upgrades, maintenance, limits, and a preference that follows the writers."""

from asyncio import gather, sleep

from recorder.sectors import KIB
from recorder.snapshots import Snapshots
from recorder.stage import Stage

from . import TWO_COPIES, TWO_NODES, TWO_SHARDS, scenario
from .mixes import Mix
from .snapshots import read_at_each_site_alone

OLDER_VERSION = 19


async def version_in_force(s: Stage) -> int:
    return int((await s.lab.twinsite("status", "--json")).json()["versions"]["in_force"])


@scenario(**TWO_COPIES, first_version=OLDER_VERSION)
async def rolling_upgrade_calm(s: Stage) -> None:
    """One process at a time restarts on the newer version. Only a gateway's restart may fail a request."""
    s.lab.install(s.binary)
    for upgraded, name in enumerate(s.rng.sample(s.lab.names(), len(s.lab.names()))):
        # Until one process knows a newer version, there is nothing to finalise.
        await s.command("upgrade", "finalize", expect="refusal" if upgraded else "success")
        s.observe("the version while an older build runs", await version_in_force(s), OLDER_VERSION)
        with s.no_errors("ab".replace(name[0], "") if "gateway" in name else "ab"):
            await s.lab.stop(name)
            await s.lab.start_on(name, s.binary)
            if not await s.recover():
                return
            await s.must_serve("ab", hold=0.5)
    needs_newer_version = ["snapshot", "schedule", "set", "yearly", "--group", "g", "--every", "365d", "--keep", "1", "--gives-way"]
    await s.command(*needs_newer_version, expect="refusal")
    await sleep(5)  # A manager's last run counts for four more seconds.
    s.observe("the version before finalising", await version_in_force(s), OLDER_VERSION)
    snapshots = Snapshots(s)
    with s.no_errors():
        await s.command("upgrade", "finalize")
        await s.command(*needs_newer_version)
        await snapshots.take("success")
    await read_at_each_site_alone(s, snapshots)


@scenario(**TWO_SHARDS, shim=True, first_version=OLDER_VERSION)
async def rolling_upgrade_among_faults(s: Stage) -> None:
    """Two versions run side by side in a mix of faults, and the finalising comes in another."""
    s.lab.install(s.binary)
    s.lab.make_volatile(s.rng)
    names, snapshots = s.rng.sample(s.lab.names(), len(s.lab.names())), Snapshots(s)

    async def finalize() -> None:
        await s.command("upgrade", "finalize", expect=None, timeout=5)
        await snapshots.churn()

    for half in names[::2], names[1::2]:
        s.observe("the version while an older build runs", await version_in_force(s), OLDER_VERSION)
        for name in half:
            await s.lab.power_loss(name)
            await s.lab.start_on(name, s.binary)
        await (await Mix(s).run(12, [finalize]))
        if not await s.recover():
            return
        await s.must_serve("ab")
    await sleep(5)
    await s.command("upgrade", "finalize")
    await snapshots.take("success")
    await read_at_each_site_alone(s, snapshots)


@scenario(lab=f"{TWO_NODES} --repair-after 4s")
async def maintenance_outlives_the_manager(s: Stage) -> None:
    """A node under maintenance stops with no error, and is not replaced although the manager restarts."""
    node = await s.node_of("a")
    with s.no_errors():
        await s.command("maintenance", "begin", node)
        await s.lab.stop(node)
        await s.must_serve("ab")
        await s.lab.power_loss("manager-0")
        await s.lab.start("manager-0")
        await s.must_serve("ab", hold=15)
        copies = (await s.groups())["g"]["copies"]
        s.observe("the copies at site a", [copy["node"] for copy in copies if copy["site"] == "a"], [node])
        for needed in "witness", await s.node_of("b"):
            await s.command("maintenance", "begin", needed, expect="refusal")
        await s.lab.start(node)
        await s.command("maintenance", "end", node)
    await s.lose_site("b")


@scenario()
async def limit_outlives_faults(s: Stage) -> None:
    """A limit holds, and fails no request, without the manager and after the loss of a node."""
    limit, depth = 100, 16
    host = s.host("limited", "a", await s.create_volume("limited", "g"))
    await s.command("volume", "limit", "limited", "--iops", limit)
    await sleep(3)

    async def flood(when: str) -> None:
        began, results = s.recorder.now(), []
        while s.recorder.now() < began + 4:
            connection = await host.connect()
            burst = [connection.submit(s.rng.choice(["write", "read", "zero"]), s.rng.randrange(64 * KIB), 4 * KIB) for _ in range(depth)]
            results += [request["result"] for request in await gather(*burst)]
        seconds = s.recorder.now() - began
        s.observe(f"the results of limited requests {when}", sorted(set(results)), ["ok"])
        s.measure(f"requests in {seconds:.1f} s {when}", len(results), least=limit * seconds / 4, most=limit * (seconds + 0.1) + 1)

    await flood("at first")
    for name in "manager-0", "a-node-0":
        await s.lab.power_loss(name)
        await flood(f"without {name}")


@scenario(group=None, load="later")
async def preference_follows_writers(s: Stage) -> None:
    """After a minute of writes at site b alone, a cut favours b for a group with `auto`, and still a for one that is fixed."""
    hosts = []
    for group, prefer in ("g", "auto"), ("h", "a"):
        await s.command("group", "create", group, "--prefer", prefer)
        hosts.append(s.host("writer", "b", await s.create_volume(f"{group}0", group, loaded=True)))
    await s.command("wait", "in-sync")
    began = s.recorder.now()
    while s.recorder.now() < began + 75:
        for host in hosts:
            await s.write_patiently(host, s.rng.randrange(64 * KIB), 4 * KIB)
        await sleep(0.02)
    s.load.start()
    await s.must_serve("ab")
    await s.lab.cut("a", "b")
    await sleep(2)
    await s.must_serve("b", groups=["g"])
    await s.must_serve("a", groups=["h"])
