"""QEMU's NBD client as a tool that writes once, and as a guest whose disk can be unplugged."""

import shutil
import subprocess
import uuid
from pathlib import Path

from harness import BIN, LABS

PROJECT = Path(__file__).resolve().parents[2]
EMULATOR = shutil.which("qemu-io")
DEFAULT_SOCKET = "/run/twinsite/nbd"
PROMPT = "> "


def tool_writes(path, volume="v"):
    command = [EMULATOR, "-f", "raw", "-c", "write 0 4k", f"nbd+unix:///{volume}?socket={path}"]
    return subprocess.run(command, capture_output=True, timeout=30, check=False).returncode == 0


class Guest:
    """It has one disk at a time, reconnects by itself, and is killed when the script ends."""

    def __init__(self, arguments=("qemu-io",), folder=None):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        self.process = subprocess.Popen(arguments, executable=EMULATOR, cwd=folder, text=True, **pipes)
        LABS.insert(0, self)
        self._answer()

    @classmethod
    def start_by_hook(cls, lab, path, export, has_hwuuid=False):
        """Calls the packaged hook as libvirt does, and starts a guest with that disk."""
        identity = str(uuid.uuid4())
        ids = f"<uuid>{uuid.uuid4()}</uuid><hwuuid>{identity}</hwuuid>" if has_hwuuid else f"<uuid>{identity}</uuid>"
        disk = (PROJECT / "docs/attaching.md").read_text().split("```xml")[1].split("```")[0]
        disk = disk.replace("'data'", f"'{export}'").replace(DEFAULT_SOCKET, path)
        xml = f"<domain>{ids}<devices><emulator>{EMULATOR}</emulator>{disk}</devices></domain>"
        hook = (PROJECT / "packaging/libvirt/hook").read_text()
        hook = hook.replace("/usr/bin/twinsite", BIN).replace(DEFAULT_SOCKET, path)
        subprocess.run(["sh", "-c", hook, "hook", "vm", "prepare", "begin", "-"], input=xml, text=True, check=True)
        # The gateway knows a guest by these two words. qemu-io takes them for its own name and an image.
        Path(lab.top, identity).touch()
        guest = cls(("-uuid", identity), lab.top)
        guest.unplug()
        guest.plug(export, path)
        return guest

    def plug(self, export, address):
        if address.startswith("/"):
            server = f"server.type=unix,server.path={address}"
        else:
            host, port = address.rsplit(":", 1)
            server = f"server.type=inet,server.host={host},server.port={port}"
        mode = "-r" if "@" in export else ""
        said = self._call(f"open {mode} -o driver=nbd,{server},export={export},reconnect-delay=10")
        assert "\n" not in said, said

    def unplug(self):
        self._call("close")

    def io(self, command):
        """Whether a command of qemu-io succeeds on the first block."""
        said = self._call(f"{command} 0 4k")
        assert "failed" in said or "ops/sec" in said, said
        return "failed" not in said

    def down(self):
        self.process.kill()
        self.process.wait()

    def _call(self, command):
        print(command, file=self.process.stdin, flush=True)
        return self._answer()

    def _answer(self):
        said = ""
        while not said.endswith(PROMPT):
            more = self.process.stdout.read(1)
            assert more, f"qemu-io has ended: {said}"
            said += more
        return said
