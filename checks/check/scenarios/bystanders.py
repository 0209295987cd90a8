"""What one host does during a failover must cost neither it nor the gateway's other hosts an error."""

from asyncio import create_task, gather, sleep
from contextlib import asynccontextmanager

from recorder.load import VOLUME_SIZE
from recorder.sectors import KIB, MIB

from . import TWO_COPIES, scenario


@asynccontextmanager
async def repeating(*steps):
    """Repeats each step within this block. At its end, waits for those that are under way."""
    is_running = True

    async def repeat(step):
        while is_running:
            await step()

    tasks = [create_task(repeat(step)) for step in steps]
    try:
        yield
    finally:
        is_running = False
        await gather(*tasks)


async def loaded_volume(s, name):
    """A volume that `no_errors` covers. The background load must not be running."""
    return await s.create_volume(name, "g", loaded=True)


async def copy_sparse_images(s):
    """As `nbdcopy` does, each host connects and sends 64 requests, of which every other is a trim or zeroing of over 256 KiB."""

    def copier(host):
        host.structured = True  # Such replies leave the gateway the fewest checks of a host.

        async def copy():
            connection, under_way = await host.connect(), []
            for start in range(0, VOLUME_SIZE, MIB):
                under_way.append(connection.submit("write", start, 256 * KIB))
                under_way.append(connection.submit(s.rng.choice(["trim", "zero"]), start + 256 * KIB, 512 * KIB))
            await gather(*under_way)
            host.drop("goodbye")
            await sleep(s.rng.uniform(0, 0.1))

        return copy

    hosts = [s.host(f"copier-{n}", "a", await loaded_volume(s, f"image{n}")) for n in range(3)]
    with s.no_errors("a"):
        async with repeating(*map(copier, hosts)):
            for _ in range(10):
                await sleep(s.rng.uniform(0.7, 1.4))
                await s.lab.cut("a", "b")
                await sleep(2)
                if not await s.recover():
                    break


@scenario(load="later")
async def cuts_under_long_trims(s):
    """The link is cut ten times while hosts at the site that carries on mix writes with long trims."""
    await copy_sparse_images(s)


@scenario(**TWO_COPIES, load="later")
async def cuts_under_long_trims_two_copies(s):
    await copy_sparse_images(s)


async def fall_silent_in_failovers(s, has_successor):
    other = s.host("bystander", "a", s.volumes["g1"])

    async def bystander():
        await other.request("write", s.rng.randrange(256) * 4 * KIB, 4 * KIB)
        await sleep(0.01)

    for round, fail in enumerate([lambda: s.lab.cut("a", "b"), lambda: s.lab.power_loss("b")]):
        volume = await loaded_volume(s, f"doomed{round}")
        doomed, is_silent = s.host(f"doomed-{round}", "a", volume), False
        connection = await doomed.connect()

        async def write():
            await (sleep(0.1) if is_silent else connection.submit("write", s.rng.randrange(200) * 4 * KIB, 4 * KIB))
            await sleep(0.005)

        with s.no_errors("a"):
            async with repeating(bystander, *[write] * 32):
                await sleep(2)
                await fail()
                await sleep(0.05)
                is_silent = True
                connection.sever()
                connection.give_up()
                if has_successor:
                    await sleep(1)
                    successor = s.host(f"successor-{round}", "a", volume)
                    await successor.request("write", 0, 800 * KIB)
                await sleep(12)
                if has_successor:
                    await successor.request("read", 0, 800 * KIB)
                    successor.drop("goodbye")
        connection.drop("reset")
        if not await s.recover():
            return


@scenario(load="later")
async def host_falls_silent_in_failover(s):
    """A host loses power with 32 writes under way just as site b is lost. Another host uses another volume."""
    await fall_silent_in_failovers(s, has_successor=False)


@scenario(load="later")
async def host_falls_silent_and_is_succeeded(s):
    """The same, and a new host rewrites the silent one's blocks through the same gateway."""
    await fall_silent_in_failovers(s, has_successor=True)
