"""A client of twinsite's managers, for requests that are safe to repeat."""

import time
from collections.abc import Collection, Sequence
from typing import Any

import requests

# A manager gives up on a stalled change sooner than the second of these.
TIMEOUTS = (5, 120)
# It covers an election of managers, and an arbitration.
PATIENCE = 60
PASSING = {"unreachable", "not-active", "unavailable", "busy"}


class ApiError(Exception):
    """`code` is that of the API, or `unreachable`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Api:
    def __init__(self, urls: Sequence[str], credential: str) -> None:
        """`credential` is a file from `twinsite credential issue`, which also has the authority."""
        self.urls = [url.rstrip("/") for url in urls]
        self.credential = credential
        self.active = 0

    def call(self, method: str, path: str, body: object = None, *, ignore: Collection[str] = ()) -> Any:
        """Asks the managers in turn until one settles the request. An error in `ignore` gives None."""
        deadline, said = time.monotonic() + PATIENCE, {}
        while True:
            asked = self.active
            try:
                return self._send(self.urls[asked], method, path, body)
            except ApiError as error:
                if error.code in ignore:
                    return None
                if error.code not in PASSING:
                    raise
                said[asked] = str(error)
                if time.monotonic() > deadline:
                    raise ApiError(error.code, "; ".join(said.values())) from error
                if error.code != "busy":
                    self.active = (asked + 1) % len(self.urls)
            time.sleep(0.5)

    def _send(self, url: str, method: str, path: str, body: object) -> Any:
        try:
            with requests.Session() as session:
                # Neither a proxy nor another authority may come from the environment.
                session.trust_env = False
                session.cert = session.verify = self.credential
                reply = session.request(method, f"{url}/v1/{path}", json=body, timeout=TIMEOUTS)
            answer = reply.json()
        except (OSError, ValueError) as error:
            raise ApiError("unreachable", f"no answer from the manager at {url}: {error}") from error
        if not reply.ok:
            raise ApiError(answer.get("code", "internal"), answer["error"])
        return answer
