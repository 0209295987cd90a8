#!/usr/bin/env python3
"""Upgrades a loaded lab one process at a time. Usage: rolling.py NEW_BINARY OLD_BINARY calm|faults|direct"""

import hashlib
import json
import os
import random
import subprocess
import sys
import threading
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "known-issues"))

from harness import BIN, Lab, main, now, until
from hosts import Qemu

NEW, OLD = BIN, os.path.abspath(sys.argv[2])
BLOCK, BLOCKS = 4096, 1024
# Seconds. It only turns a hang into a failure.
PATIENCE = 120
OUTDATED = "the deployment has been upgraded to version"
ROUTE = "a rolling upgrade goes through the last release"


class Guest(Qemu):
    """A qemu-io that reconnects as a guest's QEMU does. It writes and reads without pause, and checks every answer."""

    def __init__(self, lab: Lab, site: str, volume: str) -> None:
        socket = lab.proc(f"{site}-gateway-0")["nbd_socket"]
        options = f"driver=nbd,server.type=unix,server.path={socket},export={volume},reconnect-delay=60"
        pipe = subprocess.PIPE
        self.p = subprocess.Popen(["qemu-io", "--image-opts", options], stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, bufsize=0)
        self.volume, self.patterns, self.writes, self.longest, self.error = volume, [0] * BLOCKS, 0, 0.0, ""
        self.is_stopping = False
        self.thread = threading.Thread(target=self.work, daemon=True)
        self.thread.start()

    def ask(self, command: str) -> bool:
        began = now()
        self.p.stdin.write(command.encode() + b"\n")
        if not self.result(PATIENCE):
            self.error = f"{self.volume}: `{command}` failed after {now() - began:.1f} s"
        self.longest = max(self.longest, now() - began)
        return not self.error

    def work(self) -> None:
        draw = random.Random(self.volume)
        while not self.is_stopping:
            count, pattern = draw.choice([1, 1, 1, 4, 32]), 1 + self.writes % 255
            first, read = draw.randrange(BLOCKS - count), draw.randrange(BLOCKS)
            self.patterns[first : first + count] = [pattern] * count
            write = f"write -P {pattern} {first * BLOCK} {count * BLOCK}"
            if not (self.ask(write) and self.ask(f"read -P {self.patterns[read]} {read * BLOCK} {BLOCK}")):
                return
            self.writes += 1

    def expect_progress(self) -> None:
        goal = self.writes + 5
        assert until(lambda: self.error or self.writes >= goal, PATIENCE, 0.01) and not self.error, self.error


class Deployment(Lab):
    """A lab that the old build has made, with a guest at each site in each of two groups."""

    def __init__(self, copies: int) -> None:
        self.binary = OLD
        super().__init__("--nodes-per-site", copies, "--lanes", 2)
        for group in "ab":
            self.ts("group", "create", group, "--prefer", group, "--copies-per-site", copies)
            for site in "ab":
                self.ts("volume", "create", f"{group}-at-{site}", "--group", group, "--size", f"{BLOCK * BLOCKS >> 20}MiB")
        self.guests = [Guest(self, site, f"{group}-at-{site}") for group in "ab" for site in "ab"]
        self.binary = NEW
        self.settle()
        self.old_version = self.versions()["in_force"]

    def run(self, *args: object, check: bool = True, timeout: float = PATIENCE + 30) -> subprocess.CompletedProcess[str]:
        done = subprocess.run([self.binary, *map(str, args)], capture_output=True, text=True, timeout=timeout, check=False)
        assert not (check and done.returncode), f"{args}: {done.stderr.strip()}"
        return done

    def names(self, *roles: str) -> list[str]:
        roles = roles or ("manager", "witness", "node", "gateway")
        return [it["name"] for role in roles for it in self.info()["processes"] if it["role"] == role]

    def status(self) -> dict[str, Any]:
        return json.loads(until(lambda: self.ts("status", "--json", check=False).stdout, PATIENCE))

    def versions(self) -> dict[str, Any]:
        return self.status()["versions"]

    def settle(self) -> None:
        # Managers that share an etcd may be in an election.
        assert until(lambda: self.sync(check=False), PATIENCE), "the groups are not in sync"
        assert until(lambda: all(it["witness_ready"] for it in self.status()["groups"]), PATIENCE), "no witness is ready"
        self.expect_progress()

    def expect_progress(self) -> None:
        for guest in self.guests:
            guest.expect_progress()

    def restart(self, names: list[str], binary: str) -> None:
        for name in names:
            print(f"{name} restarts on {binary}", flush=True)
            self.lab("stop", name)
            self.lab("start", name, "--binary", binary)
            self.settle()

    def expect_refusal(self, words: str) -> None:
        refusal = self.ts("upgrade", "finalize", check=False)
        assert refusal.returncode and words in refusal.stderr, f"finalising said: {refusal.stdout}{refusal.stderr}"
        assert self.versions()["in_force"] == self.old_version

    def await_readiness(self) -> None:
        assert until(lambda: not self.versions()["obstacle"], PATIENCE), self.versions()
        assert self.versions()["newest"] > self.versions()["in_force"] == self.old_version, self.versions()

    def expect_folder_refused(self, name: str, binary: str = OLD, words: str = OUTDATED) -> None:
        """The build must stop at once on the folder of this process, and change nothing in it."""

        def contents() -> dict[Path, tuple[int, bytes]]:
            files = [it for it in Path(self.proc(name)["dir"]).rglob("*") if it.is_file()]
            return {it: (it.stat().st_mtime_ns, hashlib.sha256(it.read_bytes()).digest()) for it in files}

        self.lab("stop", name)
        before = contents()
        refusal = self.lab("start", name, "--binary", binary, check=False)
        assert words in refusal.stderr, f"{name} said: {refusal.stderr}"
        assert contents() == before, f"{binary} changed the folder of {name}"

    def finish(self) -> str:
        self.settle()
        versions = json.loads(self.ts("upgrade", "finalize", "--json").stdout)
        assert versions["in_force"] == versions["newest"] > self.old_version and not versions["groups_behind"], versions
        for guest in self.guests:
            guest.is_stopping = True
            guest.thread.join()
            guest.quit()
            assert not guest.error, guest.error
            expected = b"".join(bytes([it]) * BLOCK for it in guest.patterns)
            for site in "ab":
                assert self.nbd(site, guest.volume).read(0, len(expected)) == expected, f"{guest.volume} is wrong at {site}"
        for group in "ab":
            self.ts("group", "verify", group)
        for name in self.names():
            for words in ("is malformed", "was invalid", "makes no sense", "panicked"):
                assert words not in self.log(name), f"{name} has logged: {words}"
        writes, longest = sum(it.writes for it in self.guests), max(it.longest for it in self.guests)
        return f"From version {self.old_version} to {versions['in_force']}: {writes} writes and reads, no error, longest wait {longest:.1f} s"


def calm() -> str:
    """Upgrades every process, goes back with every process, and upgrades again."""
    lab = Deployment(copies=1)
    *others, last = lab.names()
    lab.restart(others, NEW)
    lab.expect_refusal(last)
    lab.restart([last], NEW)
    lab.await_readiness()
    # In the same order, so that each role is once the older of every pair.
    lab.restart(lab.names(), OLD)
    lab.restart(lab.names()[::-1], NEW)
    lab.await_readiness()
    lab.ts("upgrade", "finalize")
    lab.ts("snapshot", "create", "first", "--group", "a")
    return lab.finish()


def faults() -> str:
    """Loses disks between builds, and finalises while a node hears no manager and then the managers die."""
    lab = Deployment(copies=2)
    lab.restart([*lab.names("manager"), "a-node-0", "b-gateway-0"], NEW)
    for name, binary in (("a-node-0", OLD), ("a-node-0", NEW), ("b-node-0", NEW)):
        lab.lab("power-loss", name)
        lab.expect_progress()
        lab.restart([name], binary)
    lab.restart(["a-node-1"], NEW)
    lab.lab("power-loss", "b-node-1")
    lab.expect_refusal("nothing is heard from b-node-1")
    lab.lab("wipe", "b-node-1")
    lab.restart(["b-node-1"], OLD)
    lab.restart(["b-node-1", "a-gateway-0", *lab.names("witness")], NEW)
    lab.await_readiness()

    for manager in lab.names("manager"):
        lab.lab("cut", manager, "a-node-0")
    lab.ts("upgrade", "finalize", "--without", "a-node-0")
    for manager in lab.names("manager"):
        lab.lab("power-loss", manager)
    # The node knows of the new version only from its logs.
    for name in [*lab.names("manager"), "a-node-0"]:
        lab.expect_folder_refused(name)
    lab.lab("heal")
    for manager in lab.names("manager"):
        lab.lab("start", manager)
    lab.restart(["a-node-0"], NEW)
    for name in [*lab.names("witness"), "b-gateway-0"]:
        lab.expect_folder_refused(name)
        lab.restart([name], NEW)

    # On an empty disk the old build can learn it only from the others.
    lab.lab("stop", "b-node-1")
    lab.lab("wipe", "b-node-1")
    lab.lab("start", "b-node-1", "--binary", OLD, check=False)
    assert until(lambda: not lab.alive("b-node-1") and OUTDATED in lab.log("b-node-1"), PATIENCE), "an old build runs on"
    lab.restart(["b-node-1"], NEW)
    return lab.finish()


def direct() -> str:
    """From a release before the last. No role can be upgraded by itself, each can go back, and one stop does it."""
    lab = Deployment(copies=1)
    for name in ["a-node-0", "b-gateway-0", *lab.names("witness")]:
        lab.expect_folder_refused(name, NEW, ROUTE)
        lab.restart([name], OLD)
    for manager in lab.names("manager"):
        lab.lab("stop", manager)
        lab.lab("start", manager, "--binary", NEW)
    assert until(lambda: ROUTE in (lab.versions()["obstacle"] or "") and ROUTE in lab.log("a-node-0"), PATIENCE), lab.versions()
    # A manager gives the nodes six seconds to be heard.
    until(lambda: lab.versions()["in_force"] != lab.old_version, 8)
    lab.expect_refusal(ROUTE)
    lab.expect_progress()
    for manager in lab.names("manager"):
        lab.lab("stop", manager)
    for manager in lab.names("manager"):
        lab.lab("start", manager, "--binary", OLD)
    lab.settle()

    for name in lab.names()[::-1]:
        lab.lab("stop", name)
    for name in lab.names():
        lab.lab("start", name, "--binary", NEW)
    lab.settle()
    assert lab.old_version < lab.versions()["in_force"] < lab.versions()["newest"], lab.versions()
    return lab.finish()


def judge() -> tuple[bool, str]:
    try:
        return False, {"calm": calm, "faults": faults, "direct": direct}[sys.argv[3]]()
    except AssertionError as error:
        return True, f"FAILED: {error}"


if __name__ == "__main__":
    main(judge)
