"""Clients of PostgreSQL that commit numbered rows wherever it answers, and note each commit that is acknowledged."""

import itertools
import socket
import struct
import threading
import time
from typing import NamedTuple

from machines import address

CLIENTS = 4


class Refused(OSError):
    pass


class Session:
    def __init__(self, host: str, timeout: float) -> None:
        self.socket = socket.create_connection((address(host), 5432), timeout=1)
        self.socket.settimeout(timeout)
        self.input = self.socket.makefile("rb")
        hello = struct.pack("!I", 3 << 16) + b"user\0postgres\0\0"
        self.socket.sendall(struct.pack("!I", len(hello) + 4) + hello)
        self.rows()

    def query(self, sql: str) -> list[str]:
        """Returns the first column. A statement has been committed when this returns."""
        self.socket.sendall(b"Q" + struct.pack("!I", len(sql) + 5) + sql.encode() + b"\0")
        return self.rows()

    def rows(self) -> list[str]:
        rows = []
        while len(head := self.input.read(5)) == 5:
            kind, body = head[:1], self.input.read(struct.unpack("!I", head[1:])[0] - 4)
            if kind == b"E":
                raise Refused(body)
            if kind == b"D":
                rows.append(body[6 : 6 + struct.unpack("!i", body[2:6])[0]].decode())
            if kind == b"Z":
                return rows
        raise Refused("the server has hung up")


class Commit(NamedTuple):
    number: int
    host: str
    acknowledged: float


class Teller:
    """Each host has clients of its own all the time, so a former guest is asked to commit for as long as it lives."""

    def __init__(self, hosts: list[str]) -> None:
        self.commits: list[Commit] = []
        self.sent: dict[int, float] = {}
        self.numbers = itertools.count()
        for host in hosts * CLIENTS:
            threading.Thread(target=self.work, args=[host], daemon=True).start()

    def work(self, host: str) -> None:
        while True:
            try:
                session = Session(host, timeout=3)
                session.socket.settimeout(None)
                while True:
                    number = next(self.numbers)
                    self.sent[number] = time.time()
                    session.query(f"INSERT INTO receipts VALUES ({number}, '{host}')")
                    self.commits.append(Commit(number, host, time.time()))
            except OSError:
                time.sleep(0.1)

    def at(self, host: str) -> list[Commit]:
        return [it for it in list(self.commits) if it.host == host]

    def sent_since(self, moment: float) -> set[int]:
        return {number for number, sent in list(self.sent.items()) if sent > moment}
