"""Builds shim.c, and sets the knobs that it reads in each process of a lab."""

import ctypes
import mmap
import os
import subprocess
import tempfile
from pathlib import Path

CALLS = ["read", "write", "sync"]
KNOBS = """errors_left errors_given error_call error_number error_from error_to
    read_delay_us write_delay_us sync_delay_us hung lookup_us clock_can_stop hidden_ns clock_reads wall_offset_s""".split()


class Knobs(ctypes.Structure):
    _fields_ = [(name, ctypes.c_long) for name in KNOBS] + [("error_file", ctypes.c_char * 64)]


class Shim:
    def __init__(self):
        self._folder = tempfile.TemporaryDirectory(prefix="twinsite-shim-")
        library, source = Path(self._folder.name) / "shim.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", source, "-o", library, "-ldl"], check=True)
        self.environment = dict(os.environ, LD_PRELOAD=str(library), CHECK_KNOBS=self._folder.name)

    def knobs(self, name):
        """The knobs of a process that has been started. They keep their values through its restarts."""
        with open(Path(self._folder.name) / f"{name}.toml", "r+b") as file:
            return Knobs.from_buffer(mmap.mmap(file.fileno(), 0))

    def close(self):
        self._folder.cleanup()
