"""Disks whose contents are sound, but whose calls fail once or twice, are slow, or never return."""

import contextlib
import errno
from asyncio import create_task, gather, sleep

from recorder import sectors
from recorder.lab import StagingError
from recorder.load import SCRIPTED
from recorder.sectors import KIB, MIB

from . import TWO_NODES, scenario


@contextlib.asynccontextmanager
async def scattered_writes(s, size, depth, pause=0):
    """Within this block a host at site a keeps `depth` writes to random blocks of a new volume of group g in flight."""
    volume = await s.create_volume("scattered", "g", size=size)
    connection, running = await s.host("scatter", "a", volume).connect(), True

    async def keep_one_outstanding():
        while running and connection.open:
            request = await connection.submit("write", s.rng.randrange(0, size, 4 * KIB), 4 * KIB)
            await sleep(pause if request["result"] == "ok" else 0.1)

    writers = [create_task(keep_one_outstanding()) for _ in range(depth)]
    try:
        yield
    finally:
        running = False
    await gather(*writers)


# Errors that pass.


async def read_error_in_checkpoint(s):
    """One read of an index page fails while a checkpoint updates that page."""
    host = s.host("writer", "a", s.volumes["g0"])
    await s.write_patiently(host, SCRIPTED.start, MIB)
    await sleep(5)  # An idle node moves its journal to its data files.
    async with s.lab.failing("a-node-0", "read", "index"):
        await host.request("write", SCRIPTED.start, 4 * KIB)
        await sleep(5)


@scenario(load="later", shim=True)
async def read_error_at_survivor(s):
    await s.lab.kill("b")
    await read_error_in_checkpoint(s)
    if await s.recover():
        await s.read_everything("a", "final")


@scenario(load="later", shim=True)
async def read_error_in_sync(s):
    await read_error_in_checkpoint(s)
    if await s.recover():
        await s.lose_site("b")


@scenario(load="later", shim=True)
async def read_error_in_resync(s):
    await s.lab.kill("b")
    await s.write_patiently(s.host("writer", "a", s.volumes["g0"]), SCRIPTED.start, MIB)
    await sleep(5)
    async with s.lab.failing("a-node-0", "read", "index"):
        await s.lab.start("b")
        await sleep(5)
    if await s.recover():
        await s.lose_site("a")


async def read_errors_in_recovery(s, file):
    """Two reads fail while the survivor recovers from a crash. It may stop, but must come back whole by itself."""
    host = s.host("writer", "a", s.volumes["g0"])
    await s.lab.kill("b")
    await s.write_patiently(host, SCRIPTED.start, 4 * KIB)
    await sleep(3)
    writes = [await s.write_patiently(host, start, 4 * KIB) for start in SCRIPTED[:: 4 * KIB][:20]]
    await s.lab.crash("a-node-0")
    header = sectors.encode(host.volume.number, writes[10]["start"], 1, writes[10]["id"])[:24]
    at, journal = max((path.read_bytes().find(header), path) for path in s.lab.files("a-node-0", "journal*"))
    if at < 0:
        raise StagingError("the write is not in the survivor's journal")
    in_its_lane = s.lab.only("a-node-0", journal.with_name(file))
    async with s.lab.failing("a-node-0", "read", in_its_lane, times=2, at=at if file == "journal" else 0):
        await s.lab.try_start("a-node-0")
        await sleep(2)
    await s.lab.kill("a-node-0")
    await s.lab.start("a-node-0")
    await s.read_everything("a", "final")


@scenario(load="later", shim=True)
async def read_errors_in_journal(s):
    await read_errors_in_recovery(s, "journal")


@scenario(load="later", shim=True)
async def read_errors_in_checkpoints(s):
    await read_errors_in_recovery(s, "checkpoint")


@scenario(shim=True)
async def witness_write_error_old_disk(s):
    """One write fails while the witness starts. It must still catch a survivor that returns on an old disk."""
    await s.lab.power_loss("b")
    await s.must_serve("a")
    saved = await s.lab.save_disk("a-node-0")
    await sleep(3)
    await s.lab.kill("a-node-0", "witness-0", "a-gateway-0")
    async with s.lab.failing("witness-0", "write", "", error=errno.ENOSPC):
        await s.lab.try_start("witness-0")
        await sleep(1)
    await s.lab.restore_disk("a-node-0", saved)
    await s.lab.undo_all()
    await s.promote_if_unavailable("a")


# Slow disks.


@scenario(load="light", shim=True)
async def disk_slow(s):
    """Each call of one node's disk takes 20 ms, so its journal fills although no call is slow enough to count as hung."""
    async with scattered_writes(s, 2 * 1024 * 1024 * MIB, depth=16):
        s.load.start()
        await sleep(8)
        await s.lab.slow_disk("b-node-0", read=0.02, write=0.02, sync=0.02)
        with s.no_errors("a"):
            await s.must_serve("a", hold=45)


@scenario(lab=TWO_NODES, load="light", shim=True)
async def move_under_load_from_other_site(s):
    """Site b's node is drained while site a writes faster than that node can read. Site b's few writes must go on."""
    old = await s.node_of("b")
    await s.lab.slow_disk(old, read=0.001)
    async with scattered_writes(s, 32 * MIB, depth=32, pause=0.005):
        s.load.start()
        await sleep(5)
        await s.command("node", "drain", old)
        with s.no_errors():
            await s.must_serve("ab", hold=45)
    await s.recover(wait="settled")


# A witness whose disk hangs.


@scenario(shim=True)
async def witness_disk_hangs_then_blip(s):
    """The witness must not be called ready. After a short cut the sites go on together, as they do if it is dead."""
    await s.lab.disk_fault("witness-0", "stuck")
    with s.no_errors():
        await s.must_serve("ab", hold=10)
    await s.command("wait", "witness", "--timeout", "2s", expect="refusal")
    await s.lab.cut("a", "b")
    await sleep(3)
    await s.lab.heal("a", "b")
    await s.must_serve("ab")


@scenario(lab=f"{TWO_NODES} --witnesses 2", group="--copies-per-site 2", shim=True)
async def standby_replaces_hung_witness(s):
    await s.lab.disk_fault("witness-0", "stuck")
    await s.must_serve("ab", hold=10)
    await s.lab.kill("b-node-1")
    await s.must_serve("ab")
