"""Links that pass some traffic and not the rest, and slow name lookups."""

from asyncio import create_task, sleep

from . import TWO_COPIES, scenario


async def start_behind_relay(s):
    await s.lab.insert_relay()
    await s.recover()
    s.load.start()
    await s.must_serve("ab")


async def drop_large_packets(s):
    await start_behind_relay(s)
    s.lab.limit_packets(1400)
    await sleep(0.3)
    await s.must_serve(hold=15)
    s.lab.limit_packets(None)


@scenario(load="later")
async def link_drops_large_packets(s):
    """Heartbeats cross the link and data does not, as on a path with too small an MTU."""
    await drop_large_packets(s)


@scenario(**TWO_COPIES, load="later")
async def link_drops_large_packets_two_copies(s):
    await drop_large_packets(s)


@scenario(lab="--rtt 150ms", load="light")
async def link_resets_connections(s):
    """Every connection over a long link is reset each second, which leaves time for a heartbeat and for little else."""

    async def keep_resetting():
        while True:
            s.lab.reset_connections()
            await sleep(1)

    await start_behind_relay(s)
    resets = create_task(keep_resetting())
    await s.must_serve(hold=20)
    resets.cancel()


@scenario(load="later", shim=True)
async def slow_name_lookups(s):
    """Site a is lost with the first name server, so each lookup takes 5 s. Site b's gateway has to connect afresh."""
    await s.lab.use_host_names()
    await s.recover()
    s.lab.slow_lookups(5)
    await s.lab.power_loss("a")
    await s.lab.kill("b-gateway-0")
    await s.lab.start("b-gateway-0")
    s.load.start()
    await sleep(10)  # Time for two lookups, which no system could do without.
    await s.must_serve("b", hold=3)
    s.lab.slow_lookups(0)
