"""A small lab, with the steps that many reproductions take."""

import json
import os
import subprocess
from pathlib import Path

from harness import LABS, Lab, M, until


class SmallLab(Lab):
    def __init__(self, *options, lanes=1, journal="16MiB"):
        print("Starting a lab with", "--lanes", lanes, *options, flush=True)
        super().__init__("--lanes", lanes, *options, journal=journal)

    def report(self, *command):
        return json.loads(self.ts(*command, "--json").stdout)

    def attempt(self, *command):
        """Runs a command that may fail. Returns whether it succeeded, and its output on one line."""
        end = self.ts(*command, check=False)
        return end.returncode == 0, " ".join((end.stdout + end.stderr).split())

    def create(self, groups, *options, size=1024 * M):
        """Creates {group: volumes}, all preferring site a, and waits until they could fail over."""
        rows = [f"{group},{volume},{size},a\n" for group, volumes in groups.items() for volume in volumes]
        sheet = Path(self.top, "volumes.csv")
        sheet.write_text("group,volume,size_bytes,prefer_site\n" + "".join(rows))
        self.ts("volume", "import", sheet, *options)
        self.sync()
        self.ts("wait", "witness")

    def fill(self, volume, mebibytes):
        host = self.nbd("a", volume)
        for at in range(mebibytes):
            assert host.write(at * M, os.urandom(M)) == 0, "a write at site a failed"
        host.close()

    def claim(self, volume):
        """Connects at site a with a grant, so that the gateway makes no checks of the host."""
        name = self.run("claim", volume, "--gateway", self.proc("a-gateway-0")["nbd"]).stdout.strip()
        return self.nbd("a", name)

    def split(self):
        """Cuts the link, and waits until every group runs at one site."""
        self.lab("cut", "a", "b")
        assert until(lambda: all(group["state"] == "single-site" for group in self.report("status")["groups"]))

    def lose_survivor_and_promote(self):
        """Ends a split with site a down, and site b serving group g."""
        self.lab("kill", "a")
        self.lab("heal")
        assert until(lambda: self.attempt("group", "promote", "g", "--site", "b", "--accept-data-loss")[0], 20, 0.5)

    def volumes(self):
        return [view["name"] for view in self.report("volume", "list")["volumes"]]

    def holders(self, site, group="g"):
        return [copy["node"] for copy in self.group(group)["copies"] if copy["site"] == site]

    def nodes_of(self, volume):
        view = next(view for view in self.report("volume", "list")["volumes"] if view["name"] == volume)
        return [copy["node"] for copy in self.group(view["group"])["copies"] if copy["shard"] == view["shard"]]

    def progress(self, group="g"):
        view = self.group(group)
        resync = view["resync"]
        if not resync:
            return f"{group} is {view['state']}"
        copied, left = resync["copied_bytes"] // M, resync["remaining_bytes"] // M
        return f"the resync of {group} is {resync['state']}, with {copied} MiB copied and {left} left"

    def snapshots(self):
        """The names of those that are ready, oldest first."""
        return [view["name"] for view in self.report("snapshot", "list")["snapshots"] if view["state"] == "ready"]

    def restart(self, process):
        self.lab("stop", process)
        self.lab("start", process)

    def lose_catalog(self):
        """Leaves the manager stopped, with an empty folder."""
        self.lab("kill", "manager-0")
        self.lab("wipe", "manager-0")

    def reconfigure(self, process, old, new):
        """Stops a process, and replaces a text in its settings."""
        self.lab("stop", process)
        settings = Path(self.dir, "config", f"{process}.toml")
        assert old in settings.read_text(), f"{process} has no setting {old}"
        settings.write_text(settings.read_text().replace(old, new))


class Background(subprocess.Popen):
    """A process that is killed when the script ends."""

    def __init__(self, *command):
        nothing = subprocess.DEVNULL
        super().__init__([str(word) for word in command], stdin=nothing, stdout=nothing, stderr=nothing)
        LABS.insert(0, self)

    def succeeds_within(self, seconds):
        """False if it still runs by then. It must not fail."""
        until(lambda: self.poll() is not None, seconds)
        assert not self.returncode, f"{self.args[0]} has failed"
        return self.returncode == 0

    def down(self):
        self.kill()
        self.wait()


def names(prefix, count):
    return [f"{prefix}{number}" for number in range(count)]
