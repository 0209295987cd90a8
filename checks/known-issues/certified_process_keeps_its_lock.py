#!/usr/bin/env python3
"""A guest with a lock uses TLS on the Unix socket, and its volume is attached only to its certificate. The gateway
restarts, the idle guest stops, and its lock must end. CONTROL=1 attaches the volume to the gateway too."""

from guests import Guest
from harness import main, until
from hosts import TlsNbd, connect, issue, strict
from labs import SmallLab
from staging import CONTROL

GATEWAY = "a-gateway-0"


def stage():
    lab = SmallLab()
    lab.make()
    certificates, path = issue(lab, "vm"), lab.proc(GATEWAY)["nbd_socket"]
    for host in ["vm", GATEWAY] if CONTROL else ["vm"]:
        lab.ts("volume", "attach", "v", "--host", host)

    def await_gateway():
        connect(lambda: TlsNbd(lab.proc(GATEWAY)["nbd"], "v", certificates)).close()

    def start_guest():
        guest = Guest(("qemu-io", "--object", f"tls-creds-x509,id=tls,endpoint=client,dir={certificates}"))
        guest.plug("v,tls-creds=tls,tls-hostname=127.0.0.1", path)
        return guest

    strict(lab, GATEWAY)
    await_gateway()
    lab.run("claim", "v", "--lock", "--gateway", path, "--certificates", certificates)
    guest = start_guest()
    assert guest.io("write")
    lab.restart(GATEWAY)
    await_gateway()
    guest.down()
    can_write = until(lambda: start_guest().io("write"), 10, 1)
    return not can_write, f"another process can write once the guest has stopped: {bool(can_write)}"


main(stage)
