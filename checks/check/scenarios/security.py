"""Callers without the right credential, and credentials that change under load."""

import asyncio
import json
import resource
import shutil
import socket
from asyncio import sleep

from recorder.probes import eventually, fetch, listener, tls_context
from recorder.sectors import MIB

from . import TWO_NODES, scenario

REFUSED = None, 401, 403  # No answer in HTTP, or an HTTP status.


async def is_turned_away(address, context):
    """Whether the listener hangs up within 3 s on a caller that says nothing more."""
    try:
        reader, writer = await asyncio.open_connection(*address, ssl=context)
    except OSError:
        return True
    try:
        if not context:
            writer.write(bytes(64))
        await asyncio.wait_for(reader.read(), 3)
        return True
    except asyncio.TimeoutError:
        return False
    except OSError:
        return True
    finally:
        writer.transport.abort()


async def nodes(s):
    return {node["name"]: node for node in (await s.lab.twinsite("node", "list", "--json")).json()["nodes"]}


async def can_open(s, volume):
    host = s.host("guest", "a", volume, gateway=1)
    try:
        return (await (await host.connect(patience=0)).submit("read", 0, 1))["result"] == "ok"
    except ConnectionError:
        return False
    finally:
        host.drop()


@scenario(lab="--gateways-per-site 2")
async def strangers_are_refused(s):
    """Every operation of the API's own description is tried by each caller that may not use it."""
    credentials, lab, foreign = s.lab.dir / "credentials", s.lab.description(), s.lab.scratch / "foreign"
    await s.lab.run("certificates", "--dir", foreign, "admin=admin", "node=node/b/2000")
    viewer = dict(credential=credentials / "viewer.pem")
    _, description = await fetch(f"{lab['tls_api']}/v1/openapi.json", **viewer)
    strangers = {"nobody": {}, "another authority's admin": dict(credential=foreign / "admin.pem")}
    strangers |= {name: dict(credential=credentials / f"{name}.pem") for name in ("a-node-0", "a-gateway-0", "witness-0")}
    strangers = {who: (lab["tls_api"], proof) for who, proof in strangers.items()}
    strangers |= {"no token": (lab["api"], {}), "a wrong token": (lab["api"], dict(token="x" * 32))}
    viewers = {"a viewer": (lab["tls_api"], viewer)}
    viewers["a viewer's token"] = lab["api"], dict(token=(credentials / "viewer-token").read_text().strip())
    only_reads = "/v1/wait/", "/v1/nodes/a-node-0/check"
    tickets = "/v1/commands"  # A viewer may take one, but can do no more with it than without.
    with s.no_errors():
        for path, operations in json.loads(description)["paths"].items():
            path = path.format(group="g", volume="g0", node="a-node-0", host="a-gateway-0", gateway="a-gateway-1", set="s", snapshot="s", command="c", name="n")
            for method in {"GET", "POST", "PUT", "PATCH", "DELETE"} & set(map(str.upper, operations)):
                is_for_admins = path == "/v1/catalog" or method != "GET" and not path.startswith(only_reads) and path != tickets
                for who, (api, proof) in (strangers | viewers if is_for_admins else strangers).items():
                    if not (path == "/v1/standing" and who in s.lab.names()):  # Every process must find the active manager.
                        s.observe(f"{method} {path} by {who}", (await fetch(api + path, method, **proof))[0], *REFUSED)
                for who, (api, proof) in viewers.items() if is_for_admins else ():
                    ticket = json.loads((await fetch(api + tickets, "POST", **proof))[1])["id"]
                    status, _ = await fetch(api + path, method, ticket=ticket, **proof)
                    s.observe(f"{method} {path} by {who} with a ticket", status, *REFUSED)
        for name in ("a-node-0", "witness-0"):
            callers = {"no TLS": None, "no certificate": tls_context(), "a foreign one": tls_context(foreign / "node.pem")}
            for who, context in callers.items():
                s.observe(f"whether {name} hangs up on {who}", await is_turned_away(listener(s.lab, name), context), True)
    settings = s.lab.settings("a-gateway-1").read_text()
    await s.lab.reconfigure("a-gateway-1", settings.replace("serve_unattached = true", "serve_unattached = false"))
    volume = await s.create_volume("x", "g", size=MIB)
    await s.command("volume", "attach", "x", "--host", "a-gateway-0")
    s.observe("whether a host that is not attached can read", await eventually(lambda: can_open(s, volume), True, 2), False)
    await s.command("volume", "attach", "x", "--host", "a-gateway-1")
    s.observe("whether one that is attached can", await eventually(lambda: can_open(s, volume), True), True)
    await s.command("volume", "detach", "x", "--host", "a-gateway-1")
    s.observe("whether one that was detached can", await eventually(lambda: can_open(s, volume), False, 2), False)


@scenario(lab=TWO_NODES)
async def removed_node_is_refused(s):
    """The removal outlasts restarts without the manager. The node is then added again, but in the wrong site."""
    removed, peer = await s.node_of("b"), await s.node_of("a")
    number, context = (await nodes(s))[removed]["id"], tls_context(s.lab.dir / "credentials" / f"{removed}.pem")
    await s.command("node", "drain", removed)
    await s.recover(wait="settled")
    await s.lab.kill(removed)
    s.lab.retired.add(removed)

    async def observe_refusals(when, wanted):
        for name in (peer, "witness-0"):
            saw = await eventually(lambda: is_turned_away(listener(s.lab, name), context), wanted, 5)
            s.observe(f"whether {name} hangs up on {removed} {when}", saw, wanted)

    await observe_refusals("before its removal", False)
    await s.command("node", "remove", removed)
    await observe_refusals("after its removal", True)
    await s.lab.kill("manager-0", peer, "witness-0")
    await s.lab.start("witness-0", peer)
    await observe_refusals("after a restart", True)
    await s.recover()
    await s.command("node", "add", removed, "--id", number, "--site", "a", expect=None)
    await s.lab.wipe(removed)
    await s.lab.start(removed)
    await sleep(3)
    for index in range(4):
        await s.command("group", "create", f"h{index}", "--prefer", "a")
    s.observe("the copies on a node in the wrong site", (await nodes(s)).get(removed, {}).get("copies", 0), 0)
    await s.lab.kill(removed)


@scenario()
async def authority_is_replaced(s):
    credentials, old_admin = s.lab.dir / "credentials", s.lab.scratch / "old-admin.pem"
    shutil.copy(credentials / "admin.pem", old_admin)
    status = f"{s.lab.description()['tls_api']}/v1/status"

    async def everybody_has_logged(times):
        logs = [(s.lab.dir / "logs" / f"{name}.log").read_text() for name in s.lab.names()]
        return all(log.count("using the new credential") >= times for log in logs)

    with s.no_errors():
        for times, step in enumerate(["begin", "switch", "finish"], 1):
            s.observe(f"the exit code of {step}", (await s.lab.run("certificates", "--dir", credentials, "--rotate", step)).code, 0)
            s.observe(f"whether all took up {step}", await eventually(lambda: everybody_has_logged(times), True), True)
        await s.must_serve("ab", hold=3)
    s.observe("the API's answer to the old authority", (await fetch(status, credential=old_admin))[0], *REFUSED)
    s.observe("its answer to the new one", (await fetch(status, credential=credentials / "admin.pem"))[0], 200)
    await s.lab.power_loss("a")
    await s.must_serve("b")


@scenario()
async def idle_sockets(s):
    """3,000 silent connections to each listener in turn. Whoever restarts meanwhile must still get through."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    host, port = s.gateway("a")["nbd"].split(":")
    for address in [listener(s.lab, name) for name in ("a-node-0", "witness-0", "manager-0")] + [(host, int(port))]:
        sockets = await asyncio.to_thread(lambda: [socket.create_connection(address, 30) for _ in range(3000)])
        await s.lab.kill("b")
        await s.must_serve("a")
        await s.recover()
        await s.read_everything("a", "final")
        for idle in sockets:
            idle.close()
