"""Commands whose manager fails before it has answered."""

import itertools
import json
import re
from asyncio import gather, sleep

from recorder.stage import Stage

from . import scenario
from .mishaps import rounds


@scenario()
async def commands_are_settled(s: Stage) -> None:
    """Volumes are created while the manager crashes. Each must exist or not as its command, or `command settle`, has said."""
    await s.command("group", "create", "c", "--prefer", "a")
    names = (f"c{number}" for number in itertools.count())
    outcomes: dict[str, str] = {}
    ids: dict[str, str] = {}

    async def create() -> None:
        name = next(names)
        outcome = await s.command("volume", "create", name, "--group", "c", "--size", "1MiB", expect=None)
        if not outcome.code:
            outcomes[name] = "done"
        elif found := re.search(r"command settle ([^`\s]+)", outcome.stderr):
            ids[name] = found[1]

    async def create_while_manager_runs() -> None:
        while s.lab.alive("manager-0"):
            await create()

    async def crash() -> None:
        await sleep(s.rng.uniform(0.2, 1))
        await s.lab.crash("manager-0")

    settled = 0
    for _ in rounds(s):
        await gather(crash(), *(create_while_manager_runs() for _ in range(3)))
        await s.recover()
        for name, id in ids.items():
            outcomes[name] = (await s.command("command", "settle", id, "--json", expect=None)).json()["outcome"]
        settled += len(ids)
        ids.clear()
    listed = {volume["name"] for volume in (await s.command("volume", "list", "--json")).json()["volumes"]}
    s.observe("the volumes that were done, and are missing", [n for n, it in outcomes.items() if it == "done" and n not in listed], [])
    s.observe("the volumes that were void, and exist", [n for n, it in outcomes.items() if it == "void" and n in listed], [])
    trail = (await s.command("audit", "--json", "--after", 0)).stdout
    requests = " ".join(json.loads(line)["request"] for line in trail.splitlines())
    recorded = set(re.findall(r"\bc\d+\b", requests))
    s.observe("the volumes that the audit trail lacks", sorted(n for n, it in outcomes.items() if it == "done" and n not in recorded), [])
    s.measure("commands that were settled", settled, least=1)
