"""The client's public calls."""

import itertools
import json
import os
import random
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

    Arguments default to BRACKET_SERVER, BRACKET_TOKEN and BRACKET_CA, and then to the servers of
    `bracket up`. HOST:PORT means HTTPS, except on loopback with no `ca`. Threads may share one client.
    """

    def __init__(
        self, servers: str | Sequence[str] | None = None, *, token: str | None = None, ca: str | None = None
    ) -> None:
        if servers is None:
            servers = os.environ.get("BRACKET_SERVER", SANDBOX_SERVERS)
        if not servers:
            raise ValueError("no server address was given")
        token, ca = token or os.environ.get("BRACKET_TOKEN"), ca or os.environ.get("BRACKET_CA")
        if token and not (token.isascii() and token.strip().isprintable()):
            raise ValueError("the token holds a character that no token has")
        addresses = servers.split(",") if isinstance(servers, str) else servers
        self._servers = [Server(address.strip(), token, ca) for address in addresses]
        self._turn = itertools.count(random.randrange(len(self._servers)))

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
    ) -> Answer | Refusal:
        """Asks once. Raises RequestError for a mistake, and never for a server's failure.

        `accuracy` is a width or a percentage such as "2%"; a decision needs none.
        `sampled_after` is "now" or the id of an earlier reply.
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
        }
        request = {"query": query} | {name: value for name, value in options.items() if value is not None}
        try:
            json.dumps(request)
        except TypeError as error:  # later, it would pass for a failure of each server
            raise RequestError("wrong_type", f"{error}: give a float or a str") from None
        first = next(self._turn) % len(self._servers)
        return Race(self._servers[first:] + self._servers[:first], request, deadline_ms / 1000).run()

    def watch(self, query: str, *, every_ms: int = 1000, **options: Any) -> Iterator[Answer | Refusal]:
        """Repeats a query, with the same options. It asks when the loop is ready, so no reply is old."""
        while True:
            due = time.monotonic() + every_ms / 1000
            yield self.query(query, **options)
            time.sleep(max(0, due - time.monotonic()))

    def close(self) -> None:
        """Closes the idle connections."""
        for server in self._servers:
            server.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
