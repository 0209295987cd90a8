"""A lab, Cinder's services before it, and two emulated hosts. `run` beside this file prepares them."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import uuid
import xmlrpc.client
from pathlib import Path

import pytest
import requests

VENV = Path(sys.prefix)


def eventually(what, look, seconds=180):
    deadline = time.monotonic() + seconds
    while not (found := look()):
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.3)
    return found


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@contextlib.contextmanager
def running(log, *command, **environment):
    with open(log, "w") as file:
        options = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file, "start_new_session": True}
        process = subprocess.Popen(command, env=os.environ | environment, **options)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Lab:
    def __init__(self, folder):
        self.folder = folder

    def run(self, *words):
        done = subprocess.run(
            [os.environ["TWINSITE"], *words], cwd=self.folder, capture_output=True, text=True, check=False
        )
        assert done.returncode == 0, done.stderr
        return done.stdout

    def admin(self, line):
        return self.run("--lab", "lab", *line.split())

    def control(self, line):
        return self.run("lab", *line.split(), "--dir", "lab")

    def report(self, line):
        return json.loads(self.admin(line + " --json"))

    def manifest(self):
        return json.loads((self.folder / "lab/lab.json").read_text())

    def backend(self, credential):
        return f"""[twinsite]
volume_driver = twinsite_cinder.driver.TwinsiteDriver
twinsite_api = https://127.0.0.1:1,{self.manifest()["tls_api"]}
twinsite_credential = {credential}
twinsite_networks_a = 127.0.0.0/8
"""


@pytest.fixture(scope="session")
def lab():
    lab = Lab(Path(tempfile.mkdtemp(prefix="cinder.", dir="/var/tmp")))
    print(f"The lab and all logs are in {lab.folder}")
    lab.control("up --detach --journal-size 64MiB --gateways-per-site 2 --poll false")
    try:
        lab.admin("credential issue cinder --role operator --groups cinder-* --out cinder.pem")
        yield lab
    finally:
        lab.control("down")


class Cinder:
    def __init__(self, port):
        self.url = f"http://127.0.0.1:{port}/v3"

    def call(self, method, path, **body):
        headers = {"X-Auth-Token": "admin:project", "OpenStack-API-Version": "volume 3.60"}
        # Nova calls as a service. Cinder would ask it about anybody else's detachment.
        headers["X-Service-Roles"] = "service"
        reply = requests.request(method, f"{self.url}/{path}", json=body or None, headers=headers, timeout=180)
        if reply.status_code == 404:
            return {"status": "gone"}
        assert reply.ok, reply.text
        return next(iter(reply.json().values())) if reply.content else None

    def settled(self, path):
        status = lambda: self.call("GET", path)["status"]
        eventually(f"{path} settles", lambda: not status().endswith("ing") or status().startswith("error"))
        return status()

    def create(self, kind, expect="available", **fields):
        made = self.call("POST", f"{kind}s", **{kind: fields})["id"]
        assert self.settled(f"{kind}s/{made}") == expect
        return made

    def delete(self, kind, made):
        self.call("DELETE", f"{kind}s/{made}")
        assert self.settled(f"{kind}s/{made}") == "gone"

    def attach(self, volume, host, instance=None):
        fields = {"volume_uuid": volume, "instance_uuid": instance or str(uuid.uuid4()), "connector": host.connector}
        return Attachment(self, host, self.call("POST", "attachments", attachment=fields))


class Attachment:
    def __init__(self, cinder, host, made):
        self.cinder, self.host, self.path = cinder, host.calls, f"attachments/{made['id']}"
        self.data = made["connection_info"]
        self.device = self.host.connect(self.data)
        cinder.call("POST", f"{self.path}/action", **{"os-complete": None})

    def write(self, block, text):
        self.host.write(self.device, block, text)

    def read(self, block):
        return self.host.read(self.device, block)

    def revoke(self):
        self.cinder.call("DELETE", self.path)

    def end(self):
        self.host.disconnect(self.data | {"device_path": self.device})
        assert self.host.paths(self.device) == 0
        self.revoke()


@pytest.fixture(scope="session")
def cinder(lab):
    folder, (broker, api, mapper, peers) = lab.folder, [free_port() for _ in range(4)]
    settings = folder / "cinder.conf"
    settings.write_text(f"""[DEFAULT]
transport_url = rabbit://guest:guest@127.0.0.1:{broker}
auth_strategy = noauth
api_paste_config = {VENV}/etc/cinder/api-paste.ini
state_path = {folder}
my_ip = 127.0.0.1
host = controller
osapi_volume_listen = 127.0.0.1
osapi_volume_listen_port = {api}
osapi_volume_workers = 1
rpc_response_timeout = 180
enabled_backends = twinsite
[database]
connection = sqlite:///{folder}/cinder.db
[oslo_concurrency]
lock_path = {folder}
{lab.backend(folder / "cinder.pem")}""")
    rabbit = {"NODENAME": "test@localhost", "NODE_IP_ADDRESS": "127.0.0.1", "NODE_PORT": broker, "DIST_PORT": peers}
    rabbit |= {"MNESIA_BASE": folder / "broker", "LOG_BASE": folder}
    rabbit |= {"SERVER_ADDITIONAL_ERL_ARGS": "+S 2 -kernel inet_dist_use_interface {127,0,0,1}"}
    rabbit = {f"RABBITMQ_{key}": str(it) for key, it in rabbit.items()}
    rabbit |= {"HOME": str(folder), "ERL_EPMD_PORT": str(mapper)}
    says = lambda log, words: lambda: words in (folder / log).read_text()
    with contextlib.ExitStack() as stack:
        stack.enter_context(running(folder / "epmd.log", "epmd", "-address", "127.0.0.1", "-port", str(mapper)))
        stack.enter_context(running(folder / "broker.log", "/usr/lib/rabbitmq/bin/rabbitmq-server", **rabbit))
        subprocess.run([VENV / "bin/cinder-manage", "--config-file", settings, "db", "sync"], check=True)
        eventually("the broker runs", says("broker.log", "completed"))
        for role in ("api", "scheduler", "volume"):
            stack.enter_context(running(folder / f"{role}.log", VENV / f"bin/cinder-{role}", "--config-file", settings))
        eventually("the driver has started", says("volume.log", "Driver post RPC initialization completed"))
        cinder = Cinder(api)

        def has_pool():
            with contextlib.suppress(requests.ConnectionError):
                return cinder.call("GET", "scheduler-stats/get_pools")

        eventually("the scheduler knows the backend", has_pool)
        yield cinder


class Host:
    def __init__(self, port):
        self.calls = xmlrpc.client.ServerProxy(f"http://127.0.0.1:{port}", allow_none=True)
        self.connector = None

    def is_up(self):
        with contextlib.suppress(OSError, xmlrpc.client.ProtocolError), contextlib.suppress(xmlrpc.client.Fault):
            self.calls.paths("none")
            return True


@pytest.fixture(scope="session")
def hosts(lab):
    guest, tools, manifest = Path(os.environ["GUEST"]), Path(os.environ["TOOLS"]), lab.manifest()
    libraries = guest / "root/usr/lib/x86_64-linux-gnu"
    routes = {it["nvme"].split(":")[1]: "10.0.2.2" for it in manifest["processes"] if "nvme" in it}
    # QEMU's own address stands only for 127.0.0.1, and the manager has another.
    manager, api_port = manifest["tls_api"].removeprefix("https://").split(":")
    routes[api_port] = "10.0.2.9"
    to_manager = f"guestfwd=tcp:10.0.2.9:{api_port}-cmd:{guest}/root/bin/busybox nc {manager} {api_port}"
    with contextlib.ExitStack() as stack:
        hosts = {}
        for name in ("first", "second"):
            port = free_port()
            qemu = f"""{libraries}/ld-linux-x86-64.so.2 --library-path {libraries} {guest}/root/usr/bin/qemu-system-x86_64
                -L {guest}/root/usr/share/qemu -L {guest}/root/usr/share/seabios -uuid {uuid.uuid4()}
                -nodefaults -no-user-config -no-reboot -display none -accel tcg -smp 2 -m 1024 -serial stdio
                -kernel {guest}/vmlinuz -initrd {guest}/initrd -drive file={tools}/root.img,format=raw,if=virtio,snapshot=on
                -device virtio-net-pci,netdev=net,romfile="""
            network = f"user,id=net,ipv6=off,hostfwd=tcp:127.0.0.1:{port}-:8000,{to_manager}"
            kernel = "console=ttyS0 quiet panic=-1 no_timer_check mode=rw next=/host.py"
            log = lab.folder / f"{name}.log"
            command = [*qemu.split(), "-netdev", network, "-append", kernel]
            stack.enter_context(running(log, *command, QEMU_MODULE_DIR=f"{libraries}/qemu"))
            hosts[name] = Host(port)
        for name, host in hosts.items():
            eventually("the host has started", host.is_up, 600)
            host.connector = host.calls.join(name, routes)
        yield list(hosts.values())
