"""Builds shim.c, and sets the knobs that it reads in each process of a lab."""

import ctypes
import mmap
import os
import struct
import subprocess
import tempfile
from pathlib import Path

CALLS = ["read", "write", "sync"]
KNOBS = """errors_left errors_given error_call error_number error_from error_to
    read_delay_us write_delay_us sync_delay_us hung lookup_us clock_can_stop hidden_ns clock_reads wall_offset_s
    is_volatile calls_to_crash""".split()


class Knobs(ctypes.Structure):
    _fields_ = [(name, ctypes.c_long) for name in KNOBS] + [("error_file", ctypes.c_char * 64)]


def _undo_writes(path, undo, unit, is_lost):
    """Each unit of the file goes back by one write after another, for as long as `is_lost` says so."""
    writes, at = [], 0
    while at + 16 <= len(undo):
        offset, length = struct.unpack_from("qq", undo, at)
        at += 16 + length
        if at <= len(undo):  # Otherwise the process died before it made the write.
            writes.append((offset, undo[at - length : at]))
    kept, lost, size = set(), 0, path.stat().st_size
    with open(path, "r+b", buffering=0) as file:
        for offset, old in reversed(writes):
            end = min(offset + len(old), size)
            for start in range(offset - offset % unit, end, unit):
                if start in kept or not is_lost():
                    kept.add(start)
                    continue
                first = max(start, offset)
                lost += os.pwrite(file.fileno(), old[first - offset : min(start + unit, end) - offset], first)
    return lost


class Shim:
    def __init__(self):
        self._folder = tempfile.TemporaryDirectory(prefix="twinsite-shim-")
        library, source = Path(self._folder.name) / "shim.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", source, source.with_name("queued_io.c"), "-o", library, "-ldl"], check=True)
        self.environment = dict(os.environ, LD_PRELOAD=str(library), CHECK_KNOBS=self._folder.name)

    def knobs(self, name):
        """The knobs of a process that has been started. They keep their values through its restarts."""
        with open(Path(self._folder.name) / f"{name}.toml", "r+b") as file:
            return Knobs.from_buffer(mmap.mmap(file.fileno(), 0))

    def lose_unsynced(self, name, folder, rng):
        """Undoes some or all of the writes that a dead process has not synced, by sectors or pages. Returns how many bytes."""
        files = {str(path.stat().st_ino): path for path in folder.rglob("*") if path.is_file()}
        share, lost = rng.choice([1, 1, 0.9, 0.5, 0.1]), 0
        for undo in self._undo_files(name):
            if path := files.get(undo.suffix[1:]):
                lost += _undo_writes(path, undo.read_bytes(), rng.choice([512, 4096]), lambda: rng.random() < share)
        self.forget_unsynced(name)
        return lost

    def forget_unsynced(self, name):
        for undo in self._undo_files(name):
            undo.unlink()

    def _undo_files(self, name):
        return sorted(Path(self._folder.name).glob(f"{name}.toml.undo.*"))

    def close(self):
        self._folder.cleanup()
