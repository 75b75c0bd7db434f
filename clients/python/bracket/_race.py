"""One query's tour of the servers."""

import queue
import threading
import time
from typing import Any

from ._server import Health, Server
from .replies import Answer, Refusal, RequestError

MIN_DEADLINE_MS = 20
# A slow reply says nothing about its server, since healthy replies wait for sensors.
# So a server that has had the query for this long is sent a health check.
QUIET_SPELL = 0.01
# The client gives up after this share of a deadline, because threads wake late. It never keeps back
# more than MAX_MARGIN. Servers keep back more, so that their reply comes first.
USABLE_SHARE = 0.925
MAX_MARGIN = 0.02


class Race:
    """Keeps one request running on the healthiest server to be had."""

    def __init__(self, servers: list[Server], request: dict[str, Any], deadline: float) -> None:
        self._servers = servers
        self._request = request
        self._expiry = time.monotonic() + max(deadline - MAX_MARGIN, deadline * USABLE_SHARE)
        self._outcomes: queue.SimpleQueue[tuple[Server, Answer | Refusal | RequestError | None]]
        self._outcomes = queue.SimpleQueue()
        self._running: set[Server] = set()
        self._failed: set[Server] = set()
        self._overloaded: set[Server] = set()
        self._refusals: list[Refusal] = []

    def run(self) -> Answer | Refusal:
        while (left := self._expiry - time.monotonic()) > 0:
            self._advance()
            if self._overloaded and not self._running:
                break
            try:
                server, outcome = self._outcomes.get(timeout=min(left, QUIET_SPELL))
            except queue.Empty:
                self._failed.clear()
                for server in self._running:
                    server.check()
                continue
            if (reply := self._settle(server, outcome)) is not None:
                return reply
        if self._refusals:
            return min(self._refusals, key=lambda refusal: refusal.bound.high - refusal.bound.low)
        return Refusal(reason="no_server", cause="; ".join(f"{s.address}: {s.fault}" for s in self._servers))

    def _advance(self) -> None:
        """Sends the query to a server that is healthier than any that has it, if there is one."""
        for server in self._servers:
            if server.health != Health.READY:
                server.check()
        to_beat = min([Health.UNREADY if self._refusals else Health.DOWN] + [s.health for s in self._running])
        used = self._running | self._failed | self._overloaded
        choices = [s for s in self._servers if s.health < to_beat and s not in used]
        if choices:
            choice = min(choices, key=lambda server: server.health)
            self._running.add(choice)
            usable = self._expiry - time.monotonic()
            left = min(usable + MAX_MARGIN, usable / USABLE_SHARE)
            threading.Thread(target=self._attempt, args=(choice, left), daemon=True).start()

    def _attempt(self, server: Server, left: float) -> None:
        request = self._request | {"deadline_ms": max(MIN_DEADLINE_MS, round(left * 1000))}
        self._outcomes.put((server, server.query(request, timeout=left + 1)))

    def _settle(
        self, server: Server, outcome: Answer | Refusal | RequestError | None
    ) -> Answer | Refusal | None:
        """Returns the outcome if no other server could do better."""
        self._running.remove(server)
        self._failed.add(server)
        if isinstance(outcome, RequestError):
            raise outcome
        if not isinstance(outcome, Refusal) or outcome.reason not in ("no_quorum", "overloaded"):
            return outcome
        self._refusals.append(outcome)
        if outcome.reason == "overloaded":
            self._overloaded.add(server)
        return None
