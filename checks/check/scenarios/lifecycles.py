"""The operator's work over a deployment's life, done among the faults of the mixes: nodes, volumes, the catalog and guests come and go."""

import contextlib
import itertools
from asyncio import create_task, gather, sleep

from recorder.load import SCRIPTED
from recorder.sectors import KIB, MIB
from recorder.stage import other

from .hosts import blocks
from .mishaps import change_members, recover_or_promote, return_in_any_order, rounds
from .mixes import LAYOUTS, Mix, Operator, register, set_up
from .rot import OLD, must_keep, rot_write, write_old_blocks
from .soaks import harm_one_disk


async def attempt(s, *args):
    return not (await s.command(*args, expect=None, timeout=5)).code


async def insist(s, *args):
    """Repeats a command for as long as the manager may need to hear from everybody."""
    for _ in range(30):
        if await attempt(s, *args):
            return
        await sleep(0.5)
    await s.command(*args)


async def listing(s, what):
    outcome = await s.lab.twinsite(what, "list", "--json", timeout=3)
    return {} if outcome.code else {item["name"]: item for item in outcome.json()[f"{what}s"]}


class Administrator(Operator):
    """Also replaces nodes and loses the catalog. It accepts no loss, so whatever a command allows must be safe."""

    def __init__(self, s, loses_catalog):
        super().__init__(s, ["g"], changes_volumes=True)
        self.mix, self._nodes, self._backups, self._old_catalogs = None, {}, [], []
        self._names = None if loses_catalog else ["x", "y"]
        self._named = {}
        self.side_by_side = [[self.replace_node, self.empty_node] * 2 + [self.drain, self.rebalance]]
        self.side_by_side += [[self.replace_volume, self.grow] * 2 + [self.set_group, self.verify, self.drain]]
        self.side_by_side += [[self.back_up, self.restore, self.lose_catalog, self.lose_catalog]] * loses_catalog

    async def note_nodes(self):
        self._nodes |= await listing(self.s, "node")

    @contextlib.asynccontextmanager
    async def _holding(self, name):
        while not self.mix.take(name):
            await sleep(0.05)
        yield
        self.mix.release(name)

    def _add(self, name):
        return "node", "add", name, "--id", self._nodes[name]["id"], "--site", self._nodes[name]["site"]

    async def replace_node(self):
        """A node is drained or switched off, and removed if that is allowed. It comes back on an empty disk, or on its own."""
        lab, name = self.s.lab, self.rng.choice(sorted(self._nodes))
        if self.rng.random() < 0.5:
            self._drained.add(name)
            await self._try("node", "drain", name)
            await sleep(self.rng.uniform(0, 4))
        async with self._holding(name):
            await lab.power_loss(name)
            for _ in range(20):
                if await self._try("node", "remove", name):
                    if self.rng.random() < 0.6:
                        await lab.wipe(name)
                    await sleep(self.rng.uniform(0, 2))
                    break
                await sleep(0.5)
            await self._try(*self._add(name))
            await lab.start(name)

    async def empty_node(self):
        lab, name = self.s.lab, self.rng.choice(sorted(self._nodes))
        async with self._holding(name):
            await lab.kill(name)
            await sleep(self.rng.choice([0, 1, 3]))
            if await self._try("node", "check", name):
                await lab.wipe(name)
            await lab.start(name)

    async def replace_volume(self):
        """Names are used again, unless the catalog may be lost. No host may be given the data of an earlier volume."""
        number = next(self._numbers)
        name = self.rng.choice(self._names) if self._names else f"new{number}"
        doomed = name if self._names else next(iter(self._named)) if len(self._named) > 2 else None
        if doomed:
            self.s.volumes.pop(self._named.pop(doomed, None), None)
            await self._try("volume", "delete", doomed)
        if await self._try("volume", "create", name, "--group", "g", "--size", "2MiB"):
            volume = self.s.track_volume(f"{name}-{number}", "g", 2 * MIB, loaded=False)
            volume.export, self._named[name] = name, volume.name
            await self._write(volume, [(self.rng.randrange(MIB), 256 * KIB)])
            host = self.s.host("operator", self.rng.choice("ab"), volume)
            with contextlib.suppress(ConnectionError):
                await (await host.connect(patience=0)).submit("read", 0, 2 * MIB)
            host.drop()

    async def back_up(self):
        path = self.s.lab.scratch / f"backup-{next(self._numbers)}"
        if await self._try("catalog", "backup", path):
            self._backups.append(path)

    async def restore(self):
        await self._try("catalog", "restore", self.rng.choice(self._backups))

    async def lose_catalog(self):
        """The catalog is emptied and gets any backup, or goes back to any earlier state."""
        lab = self.s.lab
        async with self._holding("manager-0"):
            await lab.kill("manager-0")
            self._old_catalogs.append(await lab.save_disk("manager-0"))
            empty = self.rng.random() < 0.5
            if empty:
                await lab.wipe("manager-0")
            else:
                await lab.restore_disk("manager-0", self._old_catalogs.pop(self.rng.randrange(len(self._old_catalogs))))
            await lab.start("manager-0")
        await sleep(self.rng.uniform(0, 2))
        if empty or self.rng.random() < 0.5:
            await self.restore()
        if self.rng.random() < 0.3:
            await self._try("catalog", "adopt")

    async def undo(self):
        await insist(self.s, "node", "list")
        for name in self._nodes.keys() - (await listing(self.s, "node")).keys():
            await self._try(*self._add(name))
        if self._backups:
            await insist(self.s, "catalog", "restore", self._backups[-1])
        self._drained.update(self._nodes)  # An old catalog brings back old drains.
        await super().undo()

    async def adopt(self):
        if self._backups:
            await insist(self.s, "catalog", "adopt")


async def administer(s, loses_catalog):
    await s.create_volume("growing", "g", size=MIB)
    await set_up(s, "", second_group=False)
    operator = Administrator(s, loses_catalog)
    if loses_catalog:
        await operator.back_up()
    for round, _ in enumerate(rounds(s)):
        if round == 1:
            await s.lab.add_node(s.rng.choice("ab"))
        await operator.note_nodes()
        operator.mix = Mix(s)
        await (await operator.mix.run(s.rng.uniform(8, 20), *operator.side_by_side))
        await s.lab.undo_all()
        await operator.undo()
        if not await recover_or_promote(s, lossless=True):
            return
        await operator.adopt()
        if not await s.recover(wait="settled"):
            return
        await s.read_everything(s.rng.choice("ab"), "final")
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


async def life_of_nodes(s, options):
    """Nodes are added, drained, emptied, removed and added again, and volumes' names are used again. Nothing may be lost."""
    await administer(s, loses_catalog=False)


async def life_of_catalog(s, options):
    """The same, while the catalog is emptied, rolled back, restored from any backup and adopted."""
    await administer(s, loses_catalog=True)


async def life_of_survivor(s, options):
    """Volumes are grown, created and deleted at a survivor, which is lost at some moment of the resync and returns after a promotion."""
    await s.create_volume("growing", "g", size=MIB)
    await set_up(s, options, second_group=False)
    operator = Administrator(s, loses_catalog=False)
    commands = [operator.grow, operator.replace_volume, operator.replace_volume, operator.steer_resync, operator.drain]
    for _ in rounds(s):
        survivor = s.rng.choice("ab")
        for _ in range(2):
            await s.rng.choice(commands[:2])()
        await s.lab.power_loss(other(survivor))
        await s.must_serve(survivor, hold=0)
        await s.command("resync", "cap", "2MiB/s")
        for step in range(s.rng.randint(3, 6)):
            await s.rng.choice(commands[:3] if step < 2 else commands)()
            if step == 2 and s.rng.random() < 0.6:
                await s.lab.start(other(survivor))
        await s.lab.power_loss(survivor)
        await s.lab.start(other(survivor))
        await sleep(6)
        group = (await s.groups()).get("g", {})
        promotes = group.get("state") == "unavailable" and other(survivor) in [plan["site"] for plan in group["promotions"]]
        if promotes:
            await s.promote(other(survivor), older=True)
            await s.must_serve(other(survivor), hold=0)
            await s.rng.choice(commands[:2])()
        await return_in_any_order(s)
        await (await Mix(s).run(s.rng.uniform(2, 8), commands))
        await s.lab.undo_all()
        await operator.undo()
        if not await s.recover(wait="settled"):
            return
        await s.read_everything(s.rng.choice("ab"), "final")
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


async def promote_among_faults(s, site):
    """The command may be cut short, and the survivor may turn up meanwhile. Whichever image then serves must be whole, and must stay."""
    await s.load.stop()
    await sleep(2.5)  # Until writes that have failed can no longer land.
    command, t0 = ["group", "promote", "g", "--site", site, "--json"], s.recorder.now()
    announced = (await s.command(*command, expect="refusal")).json()
    lost, mix = s.lab.names(other(site)), Mix(s)
    for name in lost:
        mix.take(name)

    async def promote():
        await sleep(s.rng.uniform(0, 1))
        await attempt(s, *command, "--accept-data-loss")

    async def turn_up():
        await sleep(s.rng.uniform(0, 2))
        await s.lab.start(*s.rng.sample(lost, s.rng.choice([0, 1, len(lost)])))

    operator, _ = await gather(mix.run(s.rng.uniform(2, 4), [promote]), turn_up())
    await operator
    s.lab.retired = set(lost) if s.rng.random() < 0.5 else set()
    await s.lab.undo_all()
    s.lab.retired = set()
    await sleep(5)
    if (await s.groups()).get("g", {}).get("state") == "unavailable":
        await attempt(s, *command, "--accept-data-loss")
        await sleep(3)
    if (await s.groups()).get("g", {}).get("state") == "unavailable":
        await s.lab.undo_all()
    terms = dict(announced=announced, older=False, lossless=False, abandoned=False)
    s.recorder.add("promotion", group="g", site=site, **terms, t0=t0, t1=s.recorder.now())
    await s.read_everything(site, "image")
    s.load.start()


async def life_of_promotions(s, options):
    """Each round promotes a site while its processes, the witnesses and the manager fail."""
    await set_up(s, options, second_group=False)
    for _ in rounds(s):
        survivor = s.rng.choice("ab")
        await s.lab.power_loss(other(survivor))
        await s.must_serve(survivor, hold=2)
        await s.lab.power_loss(survivor)
        await s.lab.start(other(survivor))
        await sleep(4)
        await promote_among_faults(s, other(survivor))
        await sleep(s.rng.uniform(0, 2))
        await return_in_any_order(s)
        if not await s.recover(wait="settled"):
            return
        await s.export_diverged(expect=None)
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


async def life_of_disks(s, options):
    """In each round several nodes, and perhaps the manager, return on old or empty disks. The witnesses and gateways remember."""
    operator = await set_up(s, options, second_group=False)
    for _ in rounds(s):
        saved, copies = {}, (await s.groups())["g"]["copies"]
        for name in s.rng.sample(s.lab.names(role="node"), s.rng.choice([2, len(s.lab.names(role="node"))])) + ["manager-0"] * s.rng.randint(0, 1):
            left = {copy["shard"] for copy in copies if copy["node"] != name and saved.get(copy["node"], True)}
            has_last_image = left != {copy["shard"] for copy in copies}  # `shard_lost_at_both_sites` stages the loss of that.
            is_kept = len(saved) < 2 or name == "manager-0" or s.rng.random() < 0.7 or has_last_image
            saved[name] = await s.lab.save_disk(name) if is_kept else None
            if s.rng.random() < 0.5:
                await change_members(s)
            else:
                await s.lab.undo_all()
                await sleep(s.rng.uniform(0, 2))
        await sleep(s.rng.choice([0, 0.1, 2]))
        for name, folder in saved.items():
            await s.lab.kill(name)
            await (s.lab.restore_disk(name, folder) if folder else s.lab.wipe(name))
            if s.rng.random() < 0.3:
                await s.lab.start(name)
                await sleep(s.rng.uniform(0, 1.5))
        await return_in_any_order(s)
        with s.open_bug():
            if not await recover_or_promote(s, lossless=False):
                return
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


async def life_of_rot(s, options):
    """Old blocks rot in every copy, but each in all but one, among faults and moves. Each must be read back or exported."""
    operator = await set_up(s, options, second_group=False)
    for _ in rounds(s):
        old = await write_old_blocks(s)
        shard = (await listing(s, "volume"))[old["volume"]]["shard"]
        nodes = [copy["node"] for copy in (await s.groups())["g"]["copies"] if copy["shard"] == shard]
        part = len(OLD) // 4
        await s.load.stop()  # The search for the blocks would hold up the hosts' replies.
        for index, start in enumerate(OLD[::part]):
            for node in nodes:
                if node != nodes[index % len(nodes)]:
                    await rot_write(s, node, old | dict(start=start, count=part))
        s.load.start()
        commands = await Mix(s).run(s.rng.uniform(8, 16), [operator.drain, operator.rebalance, operator.steer_resync])
        await s.lab.undo_all()
        await commands
        await operator.undo()
        if not await s.recover(wait="settled"):
            return
        await s.command("group", "verify", "g", expect=None)
        await must_keep(s, old)
        await s.command("group", "verify", "g")
        await s.command("group", "diverged", "g", "--discard", "--accept-data-loss", expect=None)


async def life_of_groups(s, options):
    """Other groups on the same nodes are created, filled and deleted, so that their space is used again."""
    operator = await set_up(s, options, second_group=False)
    numbers, groups = itertools.count(), []

    async def create():
        name = f"t{next(numbers)}"
        if len(groups) < 12:
            groups.append(name)
            await attempt(s, "group", "create", name, "--prefer", s.rng.choice("ab"), *s.rng.choice(["", options]).split())
            if await attempt(s, "volume", "create", name, "--group", name, "--size", "4MiB"):
                volume = s.track_volume(name, name, 4 * MIB, loaded=False)
                await operator._write(volume, [(s.rng.randrange(2 * MIB), s.rng.randint(1, 2 * MIB)) for _ in range(2)])

    async def delete():
        if len(groups) > 4:
            name = groups.pop(s.rng.randrange(len(groups) - 1))
            s.volumes.pop(name, None)
            await attempt(s, "volume", "delete", name)
            await attempt(s, "group", "delete", name)

    for _ in rounds(s):
        commands = await Mix(s).run(s.rng.uniform(8, 20), [create], [delete], operator.commands)
        await s.lab.undo_all()
        await commands
        await operator.undo()
        if not await s.recover(wait="settled"):
            return
        await s.read_everything(s.rng.choice("ab"), "final")


class Guests:
    """Guests of one volume, each at a gateway of its own. One that has been replaced goes on writing, and reconnects as it likes."""

    def __init__(self, s, volume, has_seats=False):
        self.s, self.volume, self._has_seats = s, volume, has_seats
        self._numbers, self._running, self._writer, self._free = itertools.count(), {}, None, []
        self.replaced = 0

    def begin_round(self):
        self._free = [(site, index) for site in "ab" for index in (1, 2)]
        self.s.rng.shuffle(self._free)

    async def _keep_writing(self, guest):
        """It never sends NBD_CMD_DISC, so each connection that it leaves counts as lost."""
        rng = self.s.rng
        while guest in self._running:
            with contextlib.suppress(ConnectionError):
                connection = await guest.connect(patience=0)
                answers = await gather(*(connection.submit(rng.choice(["write"] * 5 + ["zero", "trim"]), *place) for place in rng.sample(blocks(0), 3)))
                await connection.submit("read", SCRIPTED.start, 32 * KIB)
                if guest is not self._writer and all(answer["result"] != "ok" for answer in answers) and rng.random() < 0.3:
                    guest.drop(rng.choice(["close", "reset"]))
            await sleep(rng.choice([0.005, 0.05, 0.3]))

    async def _begin(self):
        """Starts a guest at the next gateway. Returns it with its first write that was acknowledged, or None."""
        site, index = self._free.pop()
        name, deadline = f"guest-{next(self._numbers)}", self.s.recorder.now() + 6
        guest = self.s.guest(name, site, self.volume, index, starts_cold=True, seat=name if self._has_seats else None)
        while self.s.recorder.now() < deadline:
            with contextlib.suppress(ConnectionError):
                request = await (await guest.connect(patience=0)).submit("write", *blocks(0)[0])
                if request["result"] == "ok":
                    self._running[guest] = create_task(self._keep_writing(guest))
                    return guest, request
            await sleep(0.1)
        guest.drop("reset")
        return None, None

    async def take_over(self):
        if self._free:
            guest, request = await self._begin()
            if guest and self._writer:
                self.s.fence(self._writer, request["t0"], request["t1"])
                self.replaced += 1
            self._writer = guest or self._writer
        await sleep(self.s.rng.uniform(0, 4))

    async def detach(self):
        """On a shared volume: the next guest begins only once the detachment of the last one's gateway has succeeded."""
        if self._writer and await attempt(self.s, "volume", "detach", self.volume.name, "--host", self._writer.gateway["name"]):
            self.s.fence(self._writer, self.s.recorder.now(), self.s.recorder.now())
            self.replaced += 1
            self._writer = None
        if not self._writer and self._free:
            site, index = self._free[-1]
            if await attempt(self.s, "volume", "attach", self.volume.name, "--host", f"{site}-gateway-{index}"):
                await sleep(0.5)
                self._writer, _ = await self._begin()
        await sleep(self.s.rng.uniform(0, 4))

    async def end_round(self):
        running, self._running = self._running, {}
        await gather(*running.values())
        for guest in running:
            guest.drop("reset")
        self._writer = None


async def life_of_guests(s, options):
    """Guests replace one another by takeovers and detachments, while witnesses, gateways and the manager also lose their disks."""
    exclusive = Guests(s, await s.create_volume("x", "g", "--access", "exclusive", size=16 * MIB))
    shared = Guests(s, await s.create_volume("y", "g", "--access", "shared", size=16 * MIB), has_seats=True)
    operator = await set_up(s, options, second_group=False)

    for _ in rounds(s):
        exclusive.begin_round()
        shared.begin_round()
        await gather(exclusive.take_over(), shared.detach())
        forgetful = s.rng.choice([[], s.lab.names(role="witness") + s.lab.names(role="gateway") + ["manager-0"] * 4])
        commands = await Mix(s, forgetful).run(s.rng.uniform(10, 20), [exclusive.take_over], [shared.detach], operator.commands)
        await s.lab.undo_all()
        await commands
        await operator.undo()
        if not await s.recover(wait="settled"):
            return
        await harm_one_disk(s)
        await s.recover()
        await sleep(1)
        await gather(exclusive.end_round(), shared.end_round())
        await sleep(2.5)  # Until writes that have failed can no longer land.
        await s.read_everything(s.rng.choice("ab"), "final")
    s.measure("guests that were replaced", exclusive.replaced + shared.replaced, least=1)


for layout in ("one_copy", "two_copies", "two_shards", "two_copies_standby"):
    lab, group = LAYOUTS[layout]
    spare = "--nodes-per-site 2 --repair-after 4s" if layout == "one_copy" else lab
    register(f"life_nodes_{layout}", life_of_nodes, spare, group)
    register(f"life_catalog_{layout}", life_of_catalog, spare, group)
    register(f"life_survivor_{layout}", life_of_survivor, lab, group)
    register(f"life_promotions_{layout}", life_of_promotions, lab, group)
    register(f"life_disks_{layout}", life_of_disks, lab, group)
    register(f"life_rot_{layout}", life_of_rot, spare, group)
    register(f"life_groups_{layout}", life_of_groups, spare, group)
    register(f"life_guests_{layout}", life_of_guests, f"{lab} --gateways-per-site 3", group)
