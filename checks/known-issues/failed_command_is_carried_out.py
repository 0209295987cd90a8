#!/usr/bin/env python3
"""A rollback fails while the manager is paused, and the network loses its caller's close. The manager wakes, and rolls
back a later write. CONTROL=1 delivers the close."""

import select
import socket
from concurrent.futures import ThreadPoolExecutor

from harness import K, addr, main, until
from labs import SmallLab
from staging import CONTROL, get, put


def relay_until_rollback(lab, listener):
    """Pauses the manager before the rollback reaches it, and drops its caller. Returns the manager's connection."""
    listener.settimeout(30)
    while True:
        with listener.accept()[0] as caller:
            manager = socket.create_connection(addr(lab.info()["api"].removeprefix("http://")))
            while True:
                source = select.select([caller, manager], [], [], 30)[0][0]
                data = source.recv(64 * K)
                if not data:
                    break
                while data.startswith(b"POST") and not data.endswith(b"}"):
                    rest = caller.recv(64 * K)
                    assert rest, "the request is incomplete"
                    data += rest
                if data.startswith(b"POST /v1/groups/g/rollback "):
                    lab.lab("pause", "manager-0")
                    manager.sendall(data)
                    return manager
                (manager if source is caller else caller).sendall(data)
            manager.close()


def stage():
    lab = SmallLab("--catalog", "embedded")
    lab.make()
    assert put(lab, "a", "old")
    lab.ts("snapshot", "create", "s", "--group", "g")
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        relay = pool.submit(relay_until_rollback, lab, listener)
        api = "--api", f"http://127.0.0.1:{listener.getsockname()[1]}", "--credential", f"{lab.dir}/credentials/token"
        end = lab.run(*api, "group", "rollback", "g", "--to", "s", "--yes", check=False)
    assert end.returncode != 0, "the rollback has succeeded"
    print(end.stderr)
    connection = relay.result()
    if CONTROL:
        connection.close()
    assert put(lab, "a", "new")
    lab.lab("resume", "manager-0")
    is_lost = until(lambda: get(lab, "a") == "old", 10, 0.5)
    return is_lost, f"after a failed rollback and a write, the volume reads {get(lab, 'a')!r}"


main(stage)
