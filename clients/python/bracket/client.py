"""The client's public calls."""

import dataclasses
import itertools
import json
import os
import random
import sys
import time
from collections.abc import Iterator, Sequence
from typing import Any

from ._race import Race
from ._server import Server
from .replies import Answer, Refusal, RequestError

MIN_DEADLINE_MS = 20
MAX_DEADLINE_MS = 60_000
SANDBOX_SERVERS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"


class Client:
    """Asks a cluster, leaves a server that fails or falls silent, and returns by the deadline.

    Arguments default to BRACKET_SERVER, BRACKET_TOKEN, BRACKET_CA and BRACKET_CLIENT, and then to the servers
    of `bracket up`. HOST:PORT means HTTPS, except on loopback with no `ca`. The names under one token share
    its time fairly. Threads may share one client, and forked processes may go on using it.
    """

    def __init__(
        self,
        servers: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | None = None,
        name: str | None = None,
    ) -> None:
        if servers is None:
            servers = os.environ.get("BRACKET_SERVER", SANDBOX_SERVERS)
        if not servers:
            raise ValueError("no server address was given")
        token, ca = token or os.environ.get("BRACKET_TOKEN"), ca or os.environ.get("BRACKET_CA")
        if token and not (token.isascii() and token.strip().isprintable()):
            raise ValueError("the token holds a character that no token has")
        addresses = servers.split(",") if isinstance(servers, str) else servers
        self._settings = [(address.strip(), token, ca) for address in addresses]
        self._name = name or os.environ.get("BRACKET_CLIENT")
        self._start_afresh()

    def _start_afresh(self) -> None:
        self._servers = [Server(*settings) for settings in self._settings]
        self._turn = itertools.count(random.randrange(len(self._servers)))
        self._process = os.getpid()

    def query(
        self,
        query: str,
        *,
        accuracy: float | str | None = None,
        deadline_ms: int = 1000,
        explain: bool = False,
        list_sensors: bool = False,
        skip_out_of_service: bool = False,
        sampled_after: str | None = None,
        hurry: bool = False,
    ) -> Answer | Refusal:
        """Asks once. Raises RequestError for a mistake, and never for a server's failure.

        `accuracy` is a width or a percentage such as "2%"; a decision needs none.
        `sampled_after` is "now" or the id of an earlier reply. `hurry` forbids waiting to save field cost.
        """
        if not MIN_DEADLINE_MS <= deadline_ms <= MAX_DEADLINE_MS:
            limits = f"from {MIN_DEADLINE_MS} to {MAX_DEADLINE_MS}"
            raise RequestError("bad_deadline", f"deadline_ms must be {limits}, not {deadline_ms}")
        options = {
            "accuracy": accuracy,
            "explain": explain,
            "list": list_sensors,
            "skip_out_of_service": skip_out_of_service,
            "sampled_after": sampled_after,
            "client": self._name,
            "hurry": hurry or None,
        }
        request = {"query": query} | {name: value for name, value in options.items() if value is not None}
        try:
            json.dumps(request)
        except TypeError as error:  # later, it would pass for a failure of each server
            raise RequestError("wrong_type", f"{error}: give a float or a str") from None
        if self._process != os.getpid():  # on the parent's connections, it would read others' replies
            self._start_afresh()
        first = next(self._turn) % len(self._servers)
        return Race(self._servers[first:] + self._servers[:first], request, deadline_ms / 1000).run()

    def watch(
        self, query: str, *, every_ms: int = 1000, deadline_ms: int = 1000, **options: Any
    ) -> Iterator[Answer | Refusal]:
        """Repeats a query whenever the loop is ready. No reply that it yields is older than the deadline."""
        while True:
            asked = _now()
            reply = self.query(query, deadline_ms=deadline_ms, **options)
            if _now() - asked > deadline_ms / 1000 and not (isinstance(reply, Refusal) and reply.cause):
                reply = Refusal(reason="no_server", cause="the reply was read after its deadline")
            yield dataclasses.replace(reply, query=query)
            time.sleep(max(0, asked + every_ms / 1000 - _now()))

    def close(self) -> None:
        """Closes the idle connections."""
        for server in self._servers:
            server.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _now() -> float:
    """Seconds on a clock that runs on while the machine is suspended."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()
