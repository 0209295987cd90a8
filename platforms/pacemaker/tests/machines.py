"""Machines that are namespaces, each with a whole system of its own. The calling process is their router."""

import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

HERE = Path(__file__).resolve().parent
NAMES = ["w", "a1", "b1"]
ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin", "LC_ALL": "C", "HOME": "/root"}

# In seconds. It only turns a hang into a failure.
PATIENCE = 400

T = TypeVar("T")


def run(*command: object, text: str = "", check: bool = True) -> str:
    words = [str(it) for it in command]
    end = subprocess.run(words, input=text, capture_output=True, text=True, timeout=PATIENCE, check=False)
    assert not (check and end.returncode), f"{' '.join(words)} failed:\n{end.stdout}{end.stderr}"
    return end.stdout


def eventually(what: str, look: Callable[[], T]) -> T:
    began = time.monotonic()
    while not (found := look()):
        assert time.monotonic() - began < PATIENCE, f"waited in vain until {what}"
        time.sleep(0.2)
    return found


def address(name: str, last: int = 2) -> str:
    return f"10.77.{NAMES.index(name) + 1}.{last}"


def cut(*pairs: tuple[str, str]) -> None:
    """Drops all that passes between the machines of each pair, and nothing else."""
    rules = [f"ip saddr {address(x)} ip daddr {address(y)} drop" for pair in pairs for x, y in (pair, pair[::-1])]
    chain = "\n".join(["type filter hook forward priority 0", *rules])
    run("nft", "-f", "-", text=f"flush ruleset\ntable ip cuts {{\nchain cuts {{\n{chain}\n}}\n}}\n")


class Machine:
    def __init__(self, folder: Path, name: str, layers: str, shared: Path) -> None:
        self.name, self.folder = name, folder / name
        self.folder.mkdir()
        namespaces = ["--net", "--mount", "--uts", "--ipc", "--pid", "--kill-child"]
        command = ["setpriv", "--pdeathsig", "KILL", "unshare", *namespaces, HERE / "machine"]
        self.holder = subprocess.Popen([*command, self.folder, name, layers, shared], stdout=subprocess.PIPE)
        assert self.holder.stdout and self.holder.stdout.readline(), f"{name} has not started"
        self.init = int(Path(f"/proc/{self.holder.pid}/task/{self.holder.pid}/children").read_text())
        self.daemons: list[subprocess.Popen] = []
        run("ip", "link", "add", f"to-{name}", "up", "type", "veth", "peer", "name", "eth0", "netns", self.init)
        run("ip", "address", "add", f"{address(name, 1)}/24", "dev", f"to-{name}")
        self.run(f"ip link set lo up; ip link set eth0 up; ip address add {address(name)}/24 dev eth0")
        self.run(f"ip route add default via {address(name, 1)}")
        self.write("/etc/hosts", "127.0.0.1 localhost\n" + "".join(f"{address(it)} {it} {it}.example\n" for it in NAMES))
        self.write("/etc/resolv.conf", "")

    def enter(self, line: str) -> list[str]:
        variables = [f"{name}={value}" for name, value in ENVIRONMENT.items()]
        namespaces = ["--net", "--mount", "--uts", "--ipc", "--pid"]
        return ["nsenter", "--target", str(self.init), *namespaces, "env", "-i", *variables, "sh", "-ec", line]

    def run(self, line: str, text: str = "", check: bool = True) -> str:
        return run(*self.enter(line), text=text, check=check)

    def write(self, path: str, text: str) -> None:
        self.run(f"mkdir -p {os.path.dirname(path)}; cat >{path}", text)

    def start(self, name: str, line: str) -> None:
        with open(self.folder / f"{name}.log", "a") as log:
            self.daemons.append(subprocess.Popen(self.enter(line), stdin=subprocess.DEVNULL, stdout=log, stderr=log))

    def pull_the_plug(self) -> None:
        """No peer hears that its connections have ended."""
        run("ip", "link", "set", f"to-{self.name}", "down", check=False)
        run("ip", "route", "add", "blackhole", address(self.name), check=False)
        self.holder.kill()
        for process in [self.holder, *self.daemons]:
            process.wait()
