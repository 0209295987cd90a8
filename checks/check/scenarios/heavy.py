"""Faults while the lanes are full. Python cannot load them that much, so `twinsite-audit` loads further groups, and judges its own record."""

import asyncio
import itertools
import re

from recorder.lab import Outcome, StagingError, execute
from recorder.snapshots import Snapshots
from recorder.stage import Stage, other

from . import TWO_NODES, scenario
from .lanes import set_lanes
from .mixes import Mix
from .soaks import SECONDS, harm_one_disk

POLLING = "--lanes 2 --poll true"  # Only a node that polls has an assistant.
GROUPS = {f"h{group}": [f"h{group}-{volume}" for volume in range(3)] for group in range(6)}
MIB_USED = 8
CALM_SECONDS = 3


class Audit:
    def __init__(self, s: Stage) -> None:
        self.s, self._program, self._history = s, s.binary.with_name("twinsite-audit"), s.lab.scratch / "history.json"
        self._notes: list[str] = []
        if not self._program.exists():
            raise StagingError(f"{self._program} is missing")

    async def record(self, *options: object) -> None:
        sites = [word for site in "ab" for word in (f"--site-{site}", self.s.gateway(site)["nbd"])]
        await self._run("record", *sites, "--no-check", "--out", self._history, *options)

    def note(self, t0: float, t1: float, what: str) -> None:
        self._notes.append(f"{self.s.recorder.wall_start + t0} {self.s.recorder.wall_start + t1} {what}\n")

    async def judge(self, since: float) -> None:
        for site in "ab":
            faults = [it for it in self.s.lab.staged if self.s.gateway(site)["name"] in it["names"] and it["t0"] > since]
            faults = [it for it in faults if it["action"] in ("kill", "power-loss", "stop", "pause", "start", "resume", "disk-fault")]
            for fault, following in itertools.pairwise(faults):
                if fault["action"] not in ("start", "resume"):
                    self.note(fault["t0"], following["t1"], f"gateway-down={site}")
        notes = self._history.with_name("notes")
        notes.write_text("".join(self._notes))
        counts = re.match(r"(\d+) requests \((\d+) failed", (await self._run("check", self._history, "--notes", notes)).stdout)
        self.s.measure("the audit's requests that succeeded", int(counts[1]) - int(counts[2]) if counts else 0, least=50_000)

    async def _run(self, *args: object) -> Outcome:
        outcome = await execute(self._program, *args, timeout=SECONDS + 200)
        self.s.observe(f"the objections of the audit's `{args[0]}`", outcome.code and outcome.stdout + outcome.stderr, 0)
        return outcome


async def create_groups(s: Stage, options: str = "") -> None:
    for site, (group, volumes) in zip(itertools.cycle("ab"), GROUPS.items()):
        await s.command("group", "create", group, "--prefer", site, *options.split())
        for volume in volumes:
            await s.command("volume", "create", volume, "--group", group, "--size", f"{MIB_USED}MiB")
    await s.command("wait", "in-sync")


async def one_fault(s: Stage, audit: Audit) -> None:
    """Every group must go on within 10 s."""
    node, site = s.rng.choice(s.lab.names(role="node")), s.rng.choice("ab")
    fault, *targets = s.rng.choice([(s.lab.cut, "a", "b"), (s.lab.power_loss, site), (s.lab.kill, node), (s.lab.pause, node)])
    await fault(*targets)
    t0 = s.recorder.now()
    await asyncio.gather(s.must_serve(), asyncio.sleep(11))
    audit.note(t0, s.recorder.now(), "serves")
    if fault == s.lab.cut:
        audit.note(t0 + 0.25, s.recorder.now(), "one-winner")


async def among_faults(s: Stage) -> None:
    audit, snapshots = Audit(s), Snapshots(s)
    for gateway in s.lab.names(role="gateway"):
        await s.lab.kill(gateway)
        set_lanes(s, gateway, 2, 3)
    await s.recover()
    groups = [word for group, volumes in GROUPS.items() for word in ("--group", f"{group}={','.join(volumes)}")]
    load = "--duration", f"{SECONDS:.0f}s", "--scatter", MIB_USED, "--deep", 2, "--seed", s.rng.getrandbits(32)
    began = s.recorder.now()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(audit.record(*groups, *load))
        await asyncio.sleep(CALM_SECONDS)
        await one_fault(s, audit)
        while await s.recover() and s.recorder.now() < began + SECONDS - CALM_SECONDS:
            await asyncio.sleep(CALM_SECONDS)
            if s.rng.random() < 0.25:
                await harm_one_disk(s)
            await (await Mix(s).run(s.rng.uniform(2, 6), [snapshots.churn]))
    for site in "ab":
        if await s.recover():
            await s.lab.power_loss(other(site))
            await audit.record("--append", "--duration", "0s", "--read-at", site)
    if await s.recover():
        for group in GROUPS:
            await s.command("group", "verify", group)
    await audit.judge(began)


@scenario(lab=POLLING, shim=True)
async def heavy_one_copy(s: Stage) -> None:
    """Hosts keep about 800 requests in flight through a mix of faults."""
    await create_groups(s)
    await among_faults(s)


@scenario(lab=POLLING, shim=True)
async def heavy_one_copy_volatile(s: Stage) -> None:
    s.lab.make_volatile(s.rng)
    await heavy_one_copy(s)


@scenario(lab=f"{POLLING} {TWO_NODES} --witnesses 2", group="--copies-per-site 2", shim=True)
async def heavy_two_copies_standby(s: Stage) -> None:
    await create_groups(s, "--copies-per-site 2")
    await among_faults(s)
