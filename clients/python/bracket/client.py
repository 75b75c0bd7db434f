"""The client's public calls."""

import dataclasses
import functools
import json
import os
import sys
import time
from collections.abc import Iterator, Sequence
from typing import Any

from . import _forks, _threads
from ._race import Race
from ._server import Server
from ._sign_ins import saved_token
from ._trust import Trust
from .replies import Answer, Refusal, RequestError

MIN_DEADLINE_MS = 20
MAX_DEADLINE_MS = 60_000
MAX_REQUEST_BYTES = 64 << 10
SANDBOX_SERVERS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"


class Client:
    """Asks a cluster, leaves a server that fails or falls silent, and returns by the deadline.

    Arguments default to BRACKET_SERVER, BRACKET_TOKEN, BRACKET_CA, BRACKET_CLIENT and BRACKET_NEAR, and then
    to the servers of `bracket up` and the token of `bracket login`.
    HOST:PORT means HTTPS, except on loopback with no `ca`. The names under
    one token share its time fairly. `near` lists those of the servers that stand in this centre, and are
    asked first. Threads may share one client, and forked processes may go on using it.
    """

    def __init__(
        self,
        servers: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca: str | None = None,
        name: str | None = None,
        near: str | Sequence[str] | None = None,
    ) -> None:
        if servers is None:
            servers = os.environ.get("BRACKET_SERVER", SANDBOX_SERVERS)
        if not servers:
            raise ValueError("no server address was given")
        addresses = _addresses(servers)
        token, ca = (
            token or os.environ.get("BRACKET_TOKEN") or saved_token(addresses),
            ca or os.environ.get("BRACKET_CA"),
        )
        if token and not (token.isascii() and token.strip().isprintable()):
            raise ValueError("the token holds a character that no token has")
        self._near = set(_addresses((os.environ.get("BRACKET_NEAR") if near is None else near) or []))
        if strangers := self._near.difference(addresses):
            raise ValueError(f"the near server {min(strangers)!r} is not one of the servers")
        trust = functools.cache(lambda: _threads.call(lambda: Trust(ca)))
        self._servers = [Server(address, token, bool(ca), trust) for address in addresses]
        self._name = name or os.environ.get("BRACKET_CLIENT")
        self._process = _forks.process()

    def query(
        self,
        query: str,
        *,
        accuracy: float | str | None = None,
        deadline_ms: int = 1000,
        explain: bool = False,
        list_sensors: bool = False,
        show: str | Sequence[str] = (),
        skip_out_of_service: bool = False,
        sampled_after: str | None = None,
        max_age_ms: int = 0,
        hurry: bool = False,
    ) -> Answer | Refusal:
        """Asks once. Raises RequestError for a mistake, and never for a server's failure.

        `accuracy` is a width or a percentage such as "2%"; a decision needs none.
        `list_sensors` fills `certain`, `possible` and `listed`. `show` names the labels for each of `listed`.
        `sampled_after` is "now" or the id of an earlier reply. `hurry` forbids waiting to save field cost.
        `max_age_ms` accepts an answer about an instant up to so long ago, which is quicker and cheaper.
        """
        if not MIN_DEADLINE_MS <= deadline_ms <= MAX_DEADLINE_MS:
            limits = f"from {MIN_DEADLINE_MS} to {MAX_DEADLINE_MS}"
            raise RequestError("bad_deadline", f"deadline_ms must be {limits}, not {deadline_ms}")
        options = {
            "accuracy": accuracy,
            "explain": explain,
            "list": list_sensors,
            "show": [show] if isinstance(show, str) else list(show) or None,
            "skip_out_of_service": skip_out_of_service,
            "sampled_after": sampled_after,
            "max_age_ms": max_age_ms or None,
            "client": self._name,
            "hurry": hurry or None,
        }
        request = {"query": query} | {name: value for name, value in options.items() if value is not None}
        try:
            size = len(json.dumps(request))
        except TypeError as error:  # later, it would pass for a failure of each server
            raise RequestError("wrong_type", f"{error}: give a float or a str") from None
        if size > MAX_REQUEST_BYTES:  # a server may hang up before it is all sent
            raise RequestError("body_too_large", f"the request is larger than {MAX_REQUEST_BYTES} bytes")
        if self._process != _forks.process():
            for server in self._servers:
                server.start_afresh()
            self._process = _forks.process()
        servers = sorted(self._servers, key=lambda server: server.rank_for(str(query)), reverse=True)
        servers.sort(key=lambda server: server.address not in self._near)
        far = [server for server in servers if self._near and server.address not in self._near]
        return Race(servers, request, deadline_ms / 1000, far).run()

    def watch(
        self, query: str, *, every_ms: int = 1000, deadline_ms: int = 1000, **options: Any
    ) -> Iterator[Answer | Refusal]:
        """Repeats a query whenever the loop is ready. No reply that it yields is older than the deadline."""
        taken = False
        while True:
            asked = _now()
            try:
                reply = self.query(query, deadline_ms=deadline_ms, **options)
            except RequestError as error:
                # A selector that was found in time before has met a server that is cold or busy.
                if not taken or error.code != "selector_too_slow":
                    raise
                reply = Refusal(reason="no_server", cause=str(error))
            if not (isinstance(reply, Refusal) and reply.cause):
                taken = True
                if _now() - asked > deadline_ms / 1000:
                    reply = Refusal(reason="no_server", cause="the reply was read after its deadline")
            yield dataclasses.replace(reply, query=query)
            time.sleep(max(0, asked + every_ms / 1000 - _now()))

    def close(self) -> None:
        """Closes the connections. A later query opens new ones."""
        for server in self._servers:
            server.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _addresses(servers: str | Sequence[str]) -> list[str]:
    return [address.strip() for address in (servers.split(",") if isinstance(servers, str) else servers)]


def _now() -> float:
    """Seconds on a clock that runs on while the machine is suspended."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()
