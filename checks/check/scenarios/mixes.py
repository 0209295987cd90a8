"""Long mixes of faults and commands that run side by side. Each round draws a few kinds, so that rare pairs come up often."""

import asyncio
import contextlib
import errno
import itertools
import shutil
from asyncio import gather, sleep

from recorder.lab import StagingError
from recorder.sectors import KIB, MIB, SECTOR
from recorder.shim import CALLS
from recorder.stage import other

from . import TWO_NODES, scenario
from .disks import harm_any_file
from .mishaps import STANDBY, recover_or_promote, return_in_any_order, rounds
from .rot import must_keep, rot_write, write_old_blocks
from .soaks import harm_one_disk

SITES = ["a", "b", "witness"]
THREE_NODES = "--nodes-per-site 3 --repair-after 4s"
FAR = [0, 4 << 10, 2 << 20, 16 << 20, (1 << 30) - 16]  # In MiB: each is at or near a bound of 32 bits, or of the largest volume.


class Mix:
    """The faults of one round. Each method stages one, holds it for a while, and undoes it."""

    DISK_FAULTS = ("full", "full", "nearly-full", "low-space", "hang", "fail-sync", "slow")

    def __init__(self, s, forgetful=(), stops_clocks=False):
        self.s, self.lab, self.rng = s, s.lab, s.rng
        self._busy, self._forgetful, self._stops_clocks = set(), list(forgetful), stops_clocks

    async def run(self, seconds, *operators):
        """Each of `operators` is a list of commands, of which a few are given in turn. Returns a future of the last ones' ends."""
        faults = [self.kill, self.kill_on_log_line, self.pause, self.cut, self.flap, self.disk, self.disk_errors]
        faults = self.rng.sample(faults, self.rng.randint(2, 4)) + [self.forget] * bool(self._forgetful) + [self.suspend] * 2 * self._stops_clocks
        faults += [self.power_in_call, self.power_in_call, self.blackout] * bool(self.lab.volatile)
        operators = [self.rng.sample(commands, min(len(commands), self.rng.randint(1, 3))) for commands in operators]
        deadline = self.s.recorder.now() + seconds

        async def repeat(kinds):
            while self.s.recorder.now() < deadline:
                await self.rng.choice(kinds)()
                await sleep(self.rng.choice([0.05, 0.5, 1.5, 3]) * self.rng.random())

        operator = gather(*map(repeat, operators))
        async with asyncio.TaskGroup() as tasks:  # If one fails, no other may start a process while the lab is taken down.
            for _ in range(self.rng.randint(1, 3)):
                tasks.create_task(repeat(faults))
        return operator

    def _hold(self):
        """Half of the faults last about as long as a lease or a timeout does."""
        return sleep(self.rng.uniform(*self.rng.choice([(0, 0.3), (0.6, 1.5), (0.6, 1.5), (1.5, 4)])))

    @contextlib.contextmanager
    def _choose(self, targets=None):
        """The processes of a target that no other fault has."""
        target = self.rng.choice(targets or self.lab.names() + self.lab.names(role="node") * 2 + SITES)
        names = [name for name in self.lab.names(target) if name not in self._busy]
        self._busy.update(names)
        try:
            yield names
        finally:
            self._busy.difference_update(names)

    def take(self, name):
        """Keeps further faults away from a process, unless one has it now. Returns whether it did."""
        if name in self._busy:
            return False
        self._busy.add(name)
        return True

    def release(self, name):
        self._busy.discard(name)

    def _running(self, names):
        return [name for name in names if self.lab.faults.runs(name) and self.lab.alive(name)]

    async def _restart(self, names):
        await self._hold()
        for name in self.rng.sample(names, len(names)):
            await self.lab.start(name)

    async def kill(self):
        with self._choose() as names:
            if self.rng.random() < 0.2:
                for name in self._running(names):
                    await self.lab.stop(name)
            await self.rng.choice([self.lab.kill, self.lab.power_loss])(*names)
            await self._restart(names)

    async def kill_on_log_line(self):
        """Nodes and witnesses log the steps of a change of members, so this strikes between two of them."""
        watched = self.rng.choice(self.lab.names(role="node") + self.lab.names(role="witness"))
        log = self.lab.dir / "logs" / f"{watched}.log"
        with self._choose([watched] * 3 + self.lab.names(role="node") + SITES) as names:
            size, lines = log.stat().st_size, self.rng.randint(1, 3)
            for _ in range(1500):
                await sleep(0.001)
                if log.stat().st_size > size:
                    size, lines = log.stat().st_size, lines - 1
                    if not lines:
                        break
            await self.lab.crash(*self._running(names))
            await self.rng.choice([self.lab.kill, self.lab.power_loss])(*names)
            await self._restart(names)

    async def power_in_call(self):
        """The power fails in a write or a sync, and perhaps again in the recovery from that."""
        with self._choose(self.lab.names() + self.lab.names(role="node") * 4) as names:
            for name in self._running(names):
                files = ["", "journal", "last-durable", "data", "index", "checkpoint", "map", "node"] if "node" in name else [""]
                await self.lab.lose_power_in_call(name, self.rng.choice(files), self.rng.randint(1, 6), patience=3)
                if self.rng.random() < 0.3:
                    await self.lab.lose_power_in_call(name, "", self.rng.randint(1, 30), patience=1)
                await self._restart([name])

    async def blackout(self):
        """Every process loses power in the same instant."""
        with self._choose([None]) as names:
            await self.lab.crash(*self._running(names))
            await self.lab.power_loss(*names)
            await self._restart(names)

    async def forget(self):
        """One of the processes that were named as forgetful returns on an old or empty disk."""
        with self._choose(self._forgetful) as names:
            for name in self._running(names):
                saved = await self.lab.save_disk(name) if name == "manager-0" or self.rng.random() < 0.7 else None
                await sleep(self.rng.uniform(0, 5))
                await self.lab.kill(name)
                await (self.lab.restore_disk(name, saved) if saved else self.lab.wipe(name))
                await self._restart([name])

    async def pause(self):
        with self._choose() as names:
            names = self._running(names)
            await self.lab.pause(*names)
            await self._hold()
            await self.lab.resume(*names)

    async def suspend(self):
        """Pauses machines as a hypervisor does, so that their clocks stand still."""
        with self._choose() as names:
            async with contextlib.AsyncExitStack() as stack:
                loses_packets = self.rng.random() < 0.5
                for name in sorted(set(self._running(names)) - {"manager-0"}):  # The manager reads another clock.
                    await stack.enter_async_context(self.lab.suspended(name, loses_packets))
                await self._hold()
                await self._hold()
            await self._hold()
            await self.lab.heal_all()

    def _path(self):
        node = self.rng.choice(self.lab.names(role="node"))
        pair = [node, self.rng.choice([name for name in self.lab.names() if name != node])]
        return self.rng.sample(self.rng.choice([SITES, SITES[:2], pair]), 2)

    async def cut(self):
        await self.lab.cut(*self._path(), one_way=self.rng.random() < 0.5)
        await self._hold()
        await self._hold()
        await self.lab.heal_all()

    async def flap(self):
        path, down, up = self._path(), self.rng.uniform(0.2, 1.5), self.rng.uniform(0.02, 0.8)
        for _ in range(self.rng.randint(2, 4)):
            await self.lab.cut(*self.rng.sample(path, 2), one_way=self.rng.random() < 0.3)
            await sleep(down)
            await self.lab.heal_all()
            await sleep(up)

    async def disk(self):
        with self._choose(self.lab.names(role="node")) as names:
            for name in names:
                kind = self.rng.choice(self.DISK_FAULTS)
                if kind == "slow":
                    await self.lab.slow_disk(name, **{self.rng.choice(CALLS): self.rng.choice([0.002, 0.02, 0.1])})
                else:
                    await self.lab.disk_fault(name, kind)
                await self._hold()
                await self._hold()
                await self._mend_disk(name)

    async def disk_errors(self):
        with self._choose(self.lab.names(role="node") * 3 + self.lab.names(role="witness")) as names:
            for name in names:
                call = self.rng.choice(["read"] * 3 + CALLS)
                file = self.rng.choice(["", "data", "index", "journal", "checkpoint"]) if "node" in name else ""
                error = self.rng.choice([errno.EIO, errno.ENOSPC]) if call == "write" else errno.EIO
                with contextlib.suppress(StagingError):  # It may make no such call.
                    async with self.lab.failing(name, call, file, self.rng.choice([1, 1, 2, 3, 10]), error=error):
                        if self.rng.random() < 0.3:
                            await self.lab.power_loss(name)
                            await self.lab.try_start(name)
                        await self._hold()
                await self._mend_disk(name)

    async def _mend_disk(self, name):
        """A process whose disk has failed may stop, and takes a moment to do so."""
        if name in self.lab.faults.disks:
            await self.lab.disk_fault(name, "none")
        await sleep(0.3)
        await self.lab.note_exits()
        if name in self.lab.faults.down:
            await self.lab.start(name)


class Operator:
    """Commands that must harm no data, whenever they are given. Each may fail, and may then take effect or not."""

    def __init__(self, s, groups, changes_volumes):
        self.s, self.rng, self.groups = s, s.rng, groups
        self.commands = [self.steer_resync, self.set_group, self.verify]
        self.commands += [self.drain, self.drain, self.rebalance] * (len(s.lab.names(role="node")) > 2)
        self.commands += [self.grow, self.create_or_delete] * changes_volumes
        self._drained, self._created, self._numbers, self._grown_mib = set(), [], itertools.count(), 1

    async def _try(self, *args):
        return not (await self.s.command(*args, expect=None, timeout=5)).code

    async def steer_resync(self):
        await self._try("resync", *self.rng.choice([["pause"], ["resume"], ["resume"], ["cap", "4MiB/s"], ["cap", "none"]]))

    async def set_group(self):
        setting = self.rng.choice([["--prefer", "a"], ["--prefer", "b"], ["--priority", 5], ["--scrub-period", "5s"]])
        await self._try("group", "set", self.rng.choice(self.groups), *setting)

    async def verify(self):
        await self._try("group", "verify", self.rng.choice(self.groups))

    async def drain(self):
        node = self.rng.choice(self.s.lab.names(role="node"))
        self._drained.add(node)
        await self._try("node", "drain", node)
        await sleep(self.rng.uniform(0, 4))
        if self.rng.random() < 0.6:
            await self._try("node", "undrain", node)

    async def rebalance(self):
        await self._try("rebalance")

    async def grow(self):
        """Writes across the old end of a volume as soon as it has grown."""
        self._grown_mib += 1
        volume, size = self.s.volumes["growing"], self._grown_mib * MIB + self.rng.randrange(4 * KIB)
        if await self._try("volume", "grow", "growing", "--size", size * SECTOR):
            old_size, volume.size = volume.size, size
            await self._write(volume, [(old_size - 3, 6), (size - 9, 9)])

    async def create_or_delete(self):
        if len(self._created) > 1:
            name = self._created.pop(0)
            del self.s.volumes[name]
            await self._try("volume", "delete", name)
        name, group = f"new{next(self._numbers)}", self.rng.choice(self.groups)
        if await self._try("volume", "create", name, "--group", group, "--size", "2MiB"):
            self._created.append(name)
            await self._write(self.s.track_volume(name, group, 2 * MIB, loaded=False), [(self.rng.randrange(MIB), 256 * KIB)])

    async def _write(self, volume, places):
        host = self.s.host("operator", self.rng.choice("ab"), volume)
        with contextlib.suppress(ConnectionError):
            connection = await host.connect(patience=0)
            await gather(*(connection.submit("write", *place) for place in places))
        host.drop()

    async def undo(self):
        """Repeats each command until the manager, which may just have started, takes it."""
        undrains = [["node", "undrain", node] for node in sorted(self._drained)]
        for command in [["resync", "resume"], ["resync", "cap", "none"]] + undrains:
            for _ in range(20):
                if await self._try(*command):
                    break
                await sleep(0.5)
            else:
                await self.s.command(*command)
        self._drained.clear()


async def set_up(s, options, second_group):
    """Adds a volume for large requests, and perhaps a group h that prefers site b. Starts the load."""
    await s.create_volume("large", "g")
    s.load.add(s.load.large, s.volumes["large"])
    s.load.add(s.load.block_status, s.volumes["g0"])
    if second_group:
        await s.create_group("h", "b", *options.split(), "--when-stale", s.rng.choice(["forward", "refuse"]), volumes=1)
        await s.create_volume("growing", "g", size=MIB)
        s.load.add(s.load.scattered([at * MIB for at in FAR]), await s.create_volume("far", "h", size=MIB << 30))
    await s.command("wait", "in-sync")
    s.load.start()
    return Operator(s, ["g", "h"][: 1 + second_group], changes_volumes=second_group)


async def mix(s, options):
    """No round destroys the last copy of anything, so each must end in sync with every write, and with no promotion."""
    operator = await set_up(s, options, second_group=True)
    for _ in rounds(s):
        harm, rotten = s.rng.choice(["none", "none", "disk", "disk", "rot"]), None
        if harm == "disk":
            await harm_one_disk(s)
        elif harm == "rot":
            rotten = await write_old_blocks(s)
            listed = (await s.lab.twinsite("volume", "list", "--json")).json()["volumes"]
            shard = next(volume["shard"] for volume in listed if volume["name"] == rotten["volume"])
            await rot_write(s, await s.node_of(s.rng.choice("ab"), shard), rotten)
        commands = await Mix(s).run(s.rng.uniform(8, 20), operator.commands)
        await s.lab.undo_all()
        await commands
        await operator.undo()
        if not await s.recover(wait="settled"):
            return
        if rotten:
            await s.command("group", "verify", "g", expect=None)
            await must_keep(s, rotten)
            await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)
        await s.must_serve("ab", hold=0)
        await s.read_everything(s.rng.choice("ab"), "final")


async def mix_with_promotions(s, options):
    """Each round ends, at any moment of a resync, with the loss of a site or with one process on an old disk."""
    operator = await set_up(s, options, second_group=False)
    for _ in rounds(s):
        name = s.rng.choice(s.lab.names(role="node") * 2 + s.lab.names(role="witness") + ["manager-0"])
        await (await Mix(s).run(s.rng.uniform(2, 6), operator.commands))
        await s.lab.undo_all()
        saved = await s.lab.save_disk(name) if s.rng.random() < 0.4 and name != "manager-0" else None
        await (await Mix(s).run(s.rng.uniform(2, 6), operator.commands))
        if saved:
            await s.lab.kill(name)
            await s.lab.restore_disk(name, saved)
            await return_in_any_order(s)
            await operator.undo()
            if not await recover_or_promote(s, lossless=name.startswith("witness")):
                return
            continue
        lost = s.rng.choice("ab")
        await s.lab.power_loss(lost)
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
        await (await Mix(s).run(s.rng.uniform(0, 5), operator.commands))
        await s.lab.undo_all()
        await operator.undo()
        if not await s.recover(wait="settled"):
            return
        if promotes:
            await s.export_diverged(expect=None)
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


async def mix_with_forgetting(s, options):
    """Witnesses, gateways and the manager return on old or empty disks at any moment. The nodes' disks are sound, so nothing may be lost."""
    operator = await set_up(s, options, second_group=True)
    operator.commands.remove(operator.create_or_delete)  # An old catalog would need `catalog adopt`.
    for _ in rounds(s):
        forgetful = s.lab.names(role="witness") * 2 + s.lab.names(role="gateway") + ["manager-0"] * 2
        commands = await Mix(s, forgetful).run(s.rng.uniform(8, 20), operator.commands)
        await s.lab.undo_all()
        await commands
        await operator.undo()
        if not await s.recover(wait="settled"):
            return
        await s.must_serve("ab", hold=0)
        await s.read_everything(s.rng.choice("ab"), "final")


async def mix_with_stopped_clocks(s, options):
    """Any process may also be suspended, so that its clock stands still. Nothing may be lost, and no answer may be wrong."""
    for name in s.lab.names():
        s.lab.shim.knobs(name).clock_can_stop = 1
        await s.lab.kill(name)
    await s.recover()
    operator = await set_up(s, options, second_group=True)
    for _ in rounds(s):
        commands = await Mix(s, stops_clocks=True).run(s.rng.uniform(8, 20), operator.commands)
        await s.lab.undo_all()
        await commands
        await operator.undo()
        if not await s.recover(wait="settled"):
            return
        await s.must_serve("ab", hold=0)
        await s.read_everything(s.rng.choice("ab"), "final")


async def rewrite_unreadable(s):
    """Restores each MiB that gives an error, as from a backup."""
    for volume in s.volumes.values():
        host = s.host("restorer", s.rng.choice("ab"), volume)
        connection = await host.connect()
        for read in await gather(*(connection.submit("read", start, MIB) for start in range(0, volume.size, MIB))):
            if read["result"] != "ok":
                await s.write_patiently(host, read["start"], MIB)
        host.drop()


async def mix_with_damage(s, options, files=("data*", "index*")):
    """In each round one node's data or index is damaged among other faults. It may be the only copy, so errors are allowed, but no wrong data."""
    s.images_may_be_damaged = True
    operator = await set_up(s, options, second_group=False)
    for _ in rounds(s):
        holders = sorted({copy["node"] for copy in (await s.groups())["g"]["copies"]})
        name, how = s.rng.choice(holders), s.rng.choice(["rot", "rot", "old", "old", "missing", "truncated"])
        saved = await s.lab.save_disk(name)

        async def damage():
            await sleep(s.rng.uniform(0, 6))
            with contextlib.suppress(StagingError):  # It may have no such file.
                pattern = s.rng.choice(files)
                if how == "rot":
                    path = s.rng.choice(s.lab.files_in_use(name, pattern))
                    size = path.stat().st_size
                    s.lab.rot(name, path, [s.rng.randrange(size) for _ in range(s.rng.choice([3, 30, 300]))])
                    return
                while not mix.take(name):
                    await sleep(0.05)
                await s.lab.power_loss(name)
                with contextlib.suppress(StagingError):  # The file may be as it was.
                    harm_any_file(s, name, how, saved, pattern)
                await s.lab.start(name)

        mix = Mix(s)
        commands, _ = await gather(mix.run(s.rng.uniform(8, 14), operator.commands), damage())
        shutil.rmtree(saved)
        await s.lab.undo_all()
        await commands
        await operator.undo()
        if not await recover_or_promote(s, lossless=False):
            return
        await s.command("group", "verify", "g", expect=None)
        await rewrite_unreadable(s)
        await s.command("group", "verify", "g")
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)
        await s.command("wait", "settled", "--timeout", "60s")
    if not any(s.lab.harms):
        raise StagingError("no file was damaged")


async def mix_with_damaged_records(s, options):
    """The same for a node's journal, its checkpoints and any other file."""
    await mix_with_damage(s, options, ["journal*", "checkpoint*", "*"])


LAYOUTS = {  # Options for `lab up`, and for `group create`.
    "one_copy": ("", ""),
    "slow_link_standby": (f"{STANDBY} --bandwidth 400Mbit --rtt 8ms --jitter 2ms --witness-rtt 40ms", ""),
    "two_copies": (THREE_NODES, "--copies-per-site 2"),
    "two_copies_standby": (f"{TWO_NODES} {STANDBY}", "--copies-per-site 2"),
    "two_shards": (THREE_NODES, "--shards 2"),
    "three_shards_standby": (f"--nodes-per-site 3 {STANDBY}", "--shards 3"),
    "two_copies_two_shards": ("--nodes-per-site 4", "--copies-per-site 2 --shards 2"),
}


def register(name, steps, lab, group):
    async def run(s):
        await steps(s, group)

    run.__name__, run.__doc__ = name, steps.__doc__
    scenario(lab=lab, group=group, load="later", shim=True)(run)


for layout, (lab, group) in LAYOUTS.items():
    register(f"mix_{layout}", mix, lab, group)
    register(f"mix_promotions_{layout}", mix_with_promotions, lab, group)
for layout in ("one_copy", "two_copies", "three_shards_standby"):
    register(f"mix_forgetting_{layout}", mix_with_forgetting, *LAYOUTS[layout])
    register(f"mix_clocks_{layout}", mix_with_stopped_clocks, *LAYOUTS[layout])
    register(f"mix_records_{layout}", mix_with_damaged_records, *LAYOUTS[layout])
    register(f"mix_damage_{layout}", mix_with_damage, *LAYOUTS[layout])
