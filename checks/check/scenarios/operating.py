"""What the commands, the metrics and the catalog promise to operators."""

import os
import re
import shutil
from asyncio import sleep

from recorder.probes import eventually, health, metric

from . import scenario
from .catalog import back_up, restore


async def doctor(s):
    return (await s.lab.twinsite("doctor")).code


async def names_of_volumes(s):
    return sorted(volume["name"] for volume in (await s.lab.twinsite("volume", "list", "--json")).json()["volumes"])


@scenario()
async def doctor_and_events(s):
    async def last_decision():
        events = (await s.lab.twinsite("events", "--json", "--kind", "arbitration")).json()["events"]
        return next(([event["winner"], bool(event["rule"])] for event in reversed(events) if event["winner"]), None)

    faults = [(lambda name=name: s.lab.pause(name), None) for name in ("witness-0", "b-gateway-0")]
    faults += [(lambda: s.lab.cut("b", "witness"), None), (lambda: s.lab.disk_fault("b-node-0", "full"), None)]
    faults += [(lambda: s.lab.cut("a", "b"), "a"), (lambda: s.lab.power_loss("a"), "b")]
    for number, (fault, winner) in enumerate(faults):
        s.observe("doctor's exit code with all well", await eventually(lambda: doctor(s), 0, 60), 0)
        await fault()
        s.observe(f"doctor's exit code in fault {number}", await eventually(lambda: doctor(s), 1), 1)
        if winner:
            s.observe("the last winner, and whether it has a rule", await eventually(last_decision, [winner, True]), [winner, True])
        await s.recover()


@scenario()
async def health_and_metrics(s):
    async def must_answer(name, path, status):
        s.observe(f"{path} of {name}", await eventually(lambda: health(s.lab, name, path), status, 20), status)

    for name in s.lab.names():
        await must_answer(name, "/readyz", 200)
    for kind in ("hang", "full"):
        await s.lab.disk_fault("b-node-0", kind)
        await must_answer("b-node-0", "/readyz", 503)
        await s.recover()
        await must_answer("b-node-0", "/readyz", 200)
    await s.lab.cut("a", "b")
    await s.must_serve("a", hold=11)
    for name in s.lab.names():
        s.observe(f"/healthz of {name} during a cut", await health(s.lab, name, "/healthz"), 200)
    for series in ('at_risk_groups{site="a"}', 'at_risk_writes{site="a"}', 'groups{state="single-site"}'):
        s.measure(series, await metric(s.lab, "manager-0", series) or 0, least=1)
    await s.recover()
    s.observe("groups at risk afterwards", await eventually(lambda: metric(s.lab, "manager-0", 'at_risk_groups{site="a"}'), 0), 0)


@scenario()
async def logs_are_stuck(s):
    """Each process logs to a pipe that is full, and that nobody reads."""
    pipes = {}
    try:
        for name in s.lab.names():
            await s.lab.kill(name)
            log = s.lab.dir / "logs" / f"{name}.log"
            log.unlink()
            os.mkfifo(log)
            pipes[log] = os.open(log, os.O_RDWR | os.O_NONBLOCK)
            await s.recover()
            os.write(pipes[log], bytes(1 << 20))
            while True:
                try:
                    os.write(pipes[log], b"\n")
                except BlockingIOError:
                    break
        for _ in range(2):
            await s.lab.cut("a", "b")
            await s.must_serve("a")
            await s.recover()
    finally:
        for log, pipe in pipes.items():
            log.unlink()
            log.touch()
            os.close(pipe)


@scenario(load="later")
async def bad_settings(s):
    folder, credentials = s.lab.scratch / "untouched", s.lab.dir / "credentials"
    open_to_all = s.lab.scratch / "open.pem"
    await s.lab.run("certificates", "--dir", s.lab.scratch / "pki", "--valid-for", "1s", *[
        "a-node-0=node/a/1000", "a-gateway-0=gateway/a/1000", "witness-0=witness/0", "manager-0=manager"])
    await sleep(2)
    for name in ("a-node-0", "a-gateway-0", "witness-0", "manager-0"):
        await s.lab.kill(name)
        good = s.lab.settings(name).read_text().replace(f'"{s.lab.folder(name)}"', f'"{folder}"')
        own = str(credentials / f"{name}.pem")
        shutil.copyfile(own, open_to_all)
        open_to_all.chmod(0o644)
        mistakes = {
            "an unknown field": "colour = 1\n" + good,
            "a bad address": re.sub(r'(?m)^(listen|manager) = ".*"', r'\1 = "no address"', good, count=1),
            "a repeated id": good.replace("id = 2000", "id = 1000"),
            "no credential": good.replace(own, own + ".missing"),
            "another's credential": good.replace(own, str(credentials / "b-node-0.pem")),
            "an expired credential": good.replace(own, str(s.lab.scratch / "pki" / f"{name}.pem")),
            "a credential that is open to all": good.replace(own, str(open_to_all)),
        }
        for mistake, text in mistakes.items():
            if text != good:
                (s.lab.scratch / "bad.toml").write_text(text)
                outcome = await s.lab.run(s.lab.processes()[name]["role"], "--config", s.lab.scratch / "bad.toml")
                saw = [outcome.code in (1, 2), bool(outcome.stderr.strip()), not folder.exists()]
                s.observe(f"whether {name} with {mistake} exits, says why, and leaves its folder alone", saw, [True] * 3)
                shutil.rmtree(folder, ignore_errors=True)
        await s.recover()


@scenario()
async def restore_only_adds(s):
    await s.command("volume", "create", "deleted", "--group", "g", "--size", "1MiB")
    older = await back_up(s, "older")
    await s.command("volume", "delete", "deleted")
    await s.create_volume("newer", "g")
    wanted, newer = await names_of_volumes(s), await back_up(s)
    await s.command("catalog", "restore", older)
    s.observe("the volumes after an old backup was restored", await names_of_volumes(s), wanted)
    await restore(s, older)
    await s.command("catalog", "restore", newer)
    s.observe("the volumes after both were, on an empty catalog", await eventually(lambda: names_of_volumes(s), wanted), wanted)
    await s.lab.kill("manager-0")
    await s.lab.wipe("manager-0")
    await s.lab.start("manager-0")
    text, damaged = newer.read_bytes(), s.lab.scratch / "damaged"
    for contents in (text[: len(text) // 2], text.replace(b"newer", b"newar")):
        damaged.write_bytes(contents)
        await s.command("catalog", "restore", damaged, expect="refusal")
        s.observe("the volumes after a damaged backup was offered", await names_of_volumes(s), [])
    await s.command("catalog", "restore", newer)


@scenario(lab="--catalog etcd")
async def etcd_loses_sites(s):
    """Needs `etcd`. Each site is lost in turn. Then etcd loses its majority, and so does the survivor."""

    async def active_managers():
        return sum([await metric(s.lab, name, "manager_active") or 0 for name in s.lab.names(role="manager")])

    for site in s.rng.sample(["a", "b", "witness"], 3):
        await s.lab.power_loss(site)
        for _ in range(20):
            s.measure("active managers", await active_managers(), most=1)
            await sleep(0.5)
        await s.must_serve()
        await s.command("group", "set", "g", "--priority", 1)
        await s.recover()
    preferred_is_active = await eventually(lambda: metric(s.lab, "manager-0", "manager_active"), 1, 40)
    s.observe("whether the preferred manager is active", preferred_is_active, 1)
    await s.lab.cut("a", "b")
    await s.must_serve("a")
    await s.lab.kill("b-catalog-0")
    await s.lab.power_loss("a")
    await sleep(12)
    await s.command("status")
    await back_up(s)
    await s.command("group", "set", "g", "--priority", 2, expect="refusal")
    await s.promote("b")
    await s.must_serve("b")
