"""The figures and bounds that the documents state."""

import re
import struct
from asyncio import create_task, gather, sleep

from recorder.lab import execute
from recorder.load import VOLUME_SIZE
from recorder.probes import eventually, peak_memory_mib
from recorder.sectors import KIB, MIB, SECTOR
from recorder.stage import other

from . import scenario
from .rot import rot_write, write_old_blocks

PIB = MIB << 30


@scenario()
async def stalls_are_short(s):
    await s.lab.cut("a", "b")
    await s.must_serve("a", limit=2)
    for site in "ab":
        await s.recover()
        await s.lab.power_loss(site)
        await s.must_serve(other(site), limit=2)


@scenario(lab="--nodes-per-site 4", load="later")
async def full_size_catalog(s):
    """12,000 thin volumes of 800 TB in all. The last blocks of a few are written at a survivor, and read after its loss."""
    size = 800 * 10**12 // 12_000 // SECTOR + 1
    rows = [f"g{group},g{group}-{volume},{size * SECTOR},a" for group in range(600) for volume in range(20)]
    table = s.lab.scratch / "volumes.csv"
    table.write_text("\n".join(["group,volume,size_bytes,prefer_site"] + rows) + "\n")
    await s.command("volume", "import", table)
    await s.recover()
    volumes = [s.track_volume(f"g{group}-19", f"g{group}", MIB, loaded=False) for group in s.rng.sample(range(600), 20)]
    await s.lab.cut("a", "b")
    await gather(*(s.write_patiently(s.host("writer", "a", volume), size - 64 * KIB, 64 * KIB) for volume in volumes))
    if await s.recover():
        await s.lose_site("a")
        await gather(*(s.host("reader", "b", v).request("read", size - MIB, MIB, purpose="site-loss") for v in volumes))


@scenario(load="later")
async def largest_requests_and_volumes(s):
    await s.command("volume", "create", "beyond", "--group", "g", "--size", (PIB + 1) * SECTOR, expect="refusal")
    await s.command("volume", "create", "odd", "--group", "g", "--size", SECTOR + 1, expect="refusal")
    largest = await s.create_volume("largest", "g", size=PIB)
    await s.command("volume", "grow", "largest", "--size", (PIB + 1) * SECTOR, expect="refusal")
    await s.command("volume", "grow", "largest", "--size", "1GiB", expect="refusal")
    writer, reader, end = s.host("writer", "a", largest), s.host("reader", "b", largest), PIB - 32 * MIB
    await s.lab.cut("a", "b")
    for start in (1, end):
        await s.write_patiently(writer, start, 32 * MIB)
    await s.recover()
    for op in ("read", "write", "trim", "zero"):
        for start, count in [(PIB - 1, 2), (PIB, 1), ((1 << 55) - 1, 2)] + [(0, 32 * MIB + 1)] * (op in ("read", "write")):
            s.observe(f"a {op} of {count} sectors at {start}", await raw_request(s, largest, op, start * SECTOR, count * SECTOR), "error")
        for offset, length in ((SECTOR + 1, SECTOR), (SECTOR, 8 * SECTOR - 1)):
            s.observe(f"a {op} of {length} bytes at {offset}", await raw_request(s, largest, op, offset, length), "error")
    await s.lose_site("a")
    await reader.request("read", end, 32 * MIB, purpose="site-loss")
    await s.recover()

    async def stream(site):
        connection = await s.host("stream", site, largest).connect()
        await gather(*(connection.submit("read", start, 32 * MIB) for start in [1, end] * 2))

    await gather(*map(stream, "abab"))
    for role, most in (("node", 1536), ("gateway", 256 + 128 + 512)):
        for name in s.lab.names(role=role):
            s.measure(f"the memory of {name}, in MiB", peak_memory_mib(s.lab, name), most=most)


async def raw_request(s, volume, op, offset, length):
    """A request that the recorder cannot express, so that the checks of data object if it changes anything."""
    reader, writer = await s.host("raw", "a", volume).open_socket()
    command = {"read": 0, "write": 1, "trim": 4, "zero": 6}[op]
    writer.write(struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length) + b"\xee" * length * (op == "write"))
    try:
        return "error" if struct.unpack(">IIQ", await reader.readexactly(16))[1] else "success"
    except (OSError, EOFError):
        return "error" if length > 32 * MIB * SECTOR else "closed"  # NBD lets a server hang up on an oversized request.
    finally:
        writer.transport.abort()


async def resync_of(s, group, field="state"):
    return ((await s.groups()).get(group, {}).get("resync") or {}).get(field)


@scenario(lab="--compress false", load="later")
async def resync_is_steered(s):
    """A pause and a cap outlast the manager, and the group with the higher priority goes first although it has more to copy."""
    await s.create_group("h", "a", volumes=1)
    await s.command("group", "set", "h", "--priority", 10)
    await s.command("resync", "pause")
    await s.command("resync", "cap", "2MiB/s")
    await s.lab.cut("a", "b")
    for name, size in (("g0", 8 * MIB), ("h0", 24 * MIB)):
        await s.write_patiently(s.host("writer", "a", s.volumes[name]), 0, size)
    await s.lab.heal("a", "b")
    s.observe("the resync's state", await eventually(lambda: resync_of(s, "h"), "paused"), "paused")

    async def rate_without_manager():
        await s.lab.kill("manager-0")
        t0, before = s.recorder.now(), await s.lab.link_bytes()
        await sleep(4)
        rate = (await s.lab.link_bytes() - before) / (s.recorder.now() - t0)
        await s.lab.start("manager-0")
        return round(rate / (1 << 20), 2)

    s.measure("MiB/s on the link in a pause", await rate_without_manager(), most=0.1)
    await s.command("resync", "resume")
    s.observe("the first group's state", await eventually(lambda: resync_of(s, "h"), "copying"), "copying")
    await sleep(1)
    s.measure("MiB/s on the link under a cap of 2", await rate_without_manager(), least=0.2, most=2.3)
    s.observe("the second group's state", await eventually(lambda: resync_of(s, "g"), "queued", 5), "queued")
    await s.command("resync", "cap", "none")


@scenario()
async def resync_without_room(s):
    """A node that cannot stage what it missed keeps its old image, which is then promoted."""
    await s.lab.cut("a", "b")
    await s.must_serve("a", hold=3)
    await s.lab.disk_fault("b-node-0", "low-space")
    await s.lab.heal("a", "b")
    s.observe("the resync's state", await eventually(lambda: resync_of(s, "g"), "no-room"), "no-room")
    await s.must_serve("a", hold=3)
    await s.lab.power_loss("a")
    await s.must_refuse("b", 3)
    await s.promote("b")


@scenario(load="later")
async def scrub_keeps_its_period(s):
    """Nothing reads the rotten blocks but the scrub, whose nodes restart more often than a pass ends."""
    await s.fill(s.volumes["g0"], range(VOLUME_SIZE))
    site = s.rng.choice("ab")
    await rot_write(s, f"{site}-node-0", await write_old_blocks(s))
    await s.command("group", "set", "g", "--scrub-period", "12s")
    before = (await s.groups())["g"]["scrub"]["passes"]
    for name in ["a-node-0", "b-node-0"] * 3:
        await sleep(4)
        await s.lab.stop(name)
        await s.recover()
    s.measure("passes of the scrub in over two periods", (await s.groups())["g"]["scrub"]["passes"] - before, least=1)
    await s.lose_site(other(site))


@scenario(shim=True)
async def wall_clocks_jump(s):
    """Every wall clock jumps by hours around each fault. The manager is off meanwhile, since the times that it shows would be wrong."""
    names = [name for name in s.lab.names() if name != "manager-0"]
    for name in names:
        s.lab.shim.knobs(name).clock_can_stop = 1
        await s.lab.kill(name)
        await s.recover()

    def jump():
        for name in names:
            s.lab.shift_wall_clock(name, s.rng.randint(0, 48) * 3600)  # Never to before the certificates were issued.

    for lost in (None, "a", "b"):
        await s.lab.kill("manager-0")
        with s.no_errors():
            for _ in range(5):
                jump()
                await sleep(0.4)
        await (s.lab.power_loss(lost) if lost else s.lab.cut("a", "b"))
        jump()
        await s.must_serve(other(lost or "b"))
        jump()
        await s.recover()
    logged = {line[:13] for line in (s.lab.dir / "logs/witness-0.log").read_text().splitlines() if re.match(r"\d{4}-", line)}
    s.measure("different hours in the witness's log", len(logged), least=3)


@scenario()
async def qemu_rides_out_faults(s):
    """qemu-io writes and reads back at site a, whose gateway, node and link fail in turn."""
    await s.command("volume", "create", "guest", "--group", "g", "--size", "64MiB")
    host, port = s.gateway("a")["nbd"].split(":")
    image = f"driver=nbd,host={host},port={port},export=guest,reconnect-delay=30"
    script = [f"write -q -P {n + 1} {n * 128}k 100k" for n in range(250)]
    script = [step for write in script for step in (write, "sleep 100")] + [write.replace("write", "read") for write in script]
    guest = create_task(execute("qemu-io", "--image-opts", image, *(part for step in script for part in ("-c", step))))
    for fault in (lambda: s.lab.kill("a-gateway-0"), lambda: s.lab.power_loss("a-node-0"), lambda: s.lab.cut("a", "b")):
        await sleep(1)
        await fault()
        await sleep(2)
        await s.recover()
    outcome = await guest
    s.observe("what qemu-io said", [outcome.code, outcome.stdout + outcome.stderr], [0, ""])
