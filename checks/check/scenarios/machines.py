"""Virtual machines that are suspended, or replaced while they hang."""

from asyncio import sleep

from recorder.load import SCRIPTED
from recorder.sectors import KIB

from . import scenario

PLACE = SCRIPTED.start, 4 * KIB


@scenario(load="later", shim=True)
async def stopped_clock(s):
    """A node is suspended while the other site takes over and writes. It wakes with what was left of its lease."""
    s.lab.shim.knobs("b-node-0").clock_can_stop = 1
    await s.lab.kill("b-node-0")
    writer, reader = s.host("writer", "a", s.volumes["g0"]), s.host("reader", "b", s.volumes["g0"])
    for _ in range(3):
        await s.recover()
        await s.write_patiently(reader, *PLACE)
        await sleep(1)
        await reader.request("read", *PLACE)
        async with s.lab.suspended("b-node-0"):
            await s.write_patiently(writer, *PLACE)
            await reader.request("read", *PLACE)
            await sleep(1)
        woke = s.recorder.now()
        while s.recorder.now() < woke + 2:
            await reader.request("read", *PLACE)
            await sleep(0.005)


@scenario(lab="--gateways-per-site 2", load="later")
async def replaced_node_wakes(s):
    """The survivor hangs, and a copy of its machine takes writes for a while. Then the first process wakes."""
    first, second = (s.host(f"guest-{index}", "a", s.volumes["g0"], gateway=index) for index in range(2))
    await s.lab.cut("a", "b")
    await s.write_patiently(first, *PLACE)
    await sleep(1)
    await s.lab.pause("a-node-0")
    async with s.lab.clone("a-node-0", await s.lab.save_disk("a-node-0"), "a-gateway-1"):
        for _ in range(20):
            await s.write_patiently(second, *PLACE)
        await sleep(1.5)
        second.drop()
    await s.lab.disk_fault("a-node-0", "damaged")  # Its disk is old now, so it may exit.
    await s.lab.resume("a-node-0")
    await s.read_everything("a")
    await s.lab.undo_all()
    await s.promote_if_unavailable("a")
