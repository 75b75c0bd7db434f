"""One query's tour of the servers."""

import contextlib
import queue
import time
from collections.abc import Sequence
from typing import Any

from . import _threads
from ._server import AskAgainError, Health, Server
from .replies import Answer, Group, Refusal, RequestError

# A slow reply says nothing about its server, since healthy replies wait for sensors.
# So a server that has had the query for this long is sent a health check.
QUIET_SPELL = 0.01
# A server's last refusal is to be due at least this long before the client gives up.
LEAST_LEAD = 0.005
# A spare request leaves its server about this long, which is enough to refuse from the evidence.
SPARE_TIME = 0.15
# One to another centre leaves this long before it must, since the race looks only now and then,
# and that server will be busy.
FAR_LEAD = 0.03


class Race:
    """Keeps one request running on the healthiest server to be had."""

    def __init__(
        self, servers: list[Server], request: dict[str, Any], deadline: float, far: Sequence[Server] = ()
    ) -> None:
        self._servers = servers
        # These stand in other centres. The list is emptied once one has had a spare request.
        self._far = far
        self._request = request
        self._allowed = deadline
        self._deadline = time.monotonic() + deadline
        # A SimpleQueue can wait for ever if a signal's handler runs past its timeout.
        self._outcomes: queue.Queue[tuple[Server, Answer | Refusal | RequestError | None]] = queue.Queue()
        self._running: set[Server] = set()
        self._failed: set[Server] = set()
        self._overloaded: set[Server] = set()
        self._refusals: list[Refusal] = []
        # These were asked before anything had shown how far away they are.
        self._unmeasured: set[Server] = set()
        self._spare: Answer | Refusal | None = None

    def run(self) -> Answer | Refusal:
        while True:
            self._advance()
            if self._overloaded and not self._running:
                break
            holder = min((server.health for server in self._running), default=Health.DOWN)
            wait = self._left() - self._margin(holder)
            try:
                server, outcome = self._outcomes.get(timeout=min(max(wait, 0), QUIET_SPELL))
            except queue.Empty:
                if self._left() <= self._margin(holder):
                    break
                self._failed.clear()
                self._cover_centre()
                for server in self._running:
                    if not self._cover(server):  # a check would take the connection that is open
                        server.check()
                continue
            if (reply := self._settle(server, outcome)) is not None:
                return reply
        return self._best()

    def _best(self) -> Answer | Refusal:
        """What to return when no server has settled the query."""
        if isinstance(self._spare, Answer):
            return self._spare
        if self._spare is not None:
            self._refusals.append(self._spare)
        if self._refusals:
            return min(reversed(self._refusals), key=_looseness)
        return Refusal(reason="no_server", cause="; ".join(f"{s.address}: {s.fault}" for s in self._servers))

    def _advance(self) -> None:
        """Sends the query to a server that is healthier than any that has it, if there is one."""
        for server in self._servers:
            # A far one must be connected and timed before it is needed.
            if server.health != Health.READY or (server in self._far and not server.round_trip()):
                server.check()
        to_beat = min([Health.UNREADY if self._refusals else Health.DOWN] + [s.health for s in self._running])
        used = self._running | self._failed | self._overloaded
        choices = [s for s in self._servers if s.health < to_beat and s not in used]
        if choices and (not self._refusals or self._left() > self._margin(Health.READY)):
            choice = min(choices, key=lambda server: server.health)
            self._running.add(choice)
            if choice.may_be_tunnelled():
                self._unmeasured.add(choice)
            _threads.start(lambda: self._outcomes.put((choice, self._ask(choice))))

    def _cover(self, server: Server) -> bool:
        """Asks again if the server has proved so far away that its last refusal would be late."""
        trip = server.round_trip()
        if server in self._unmeasured and 2 * trip > LEAST_LEAD and self._left() < 2 * trip + SPARE_TIME:
            self._unmeasured.remove(server)
            _threads.start(lambda: self._keep_spare(self._ask(server)))
            return True
        return False

    def _cover_centre(self) -> None:
        """Asks a far server in time for its refusal, in case this centre is lost too late to seem silent."""
        far = next((server for server in self._far if server.health == Health.READY), None)
        if far is None or self._refusals or not self._running.isdisjoint(self._far):
            return
        if self._left() < self._least_margin() + min(far.round_trip() + FAR_LEAD, self._allowed / 4):
            self._far = []
            _threads.start(lambda: self._keep_spare(self._ask(far)))

    def _keep_spare(self, outcome: Answer | Refusal | RequestError | None) -> None:
        if isinstance(outcome, (Answer, Refusal)):
            self._spare = outcome

    def _left(self) -> float:
        return self._deadline - time.monotonic()

    def _margin(self, holder: Health) -> float:
        """What is kept back for a thread that wakes late, given the best server that has the query.

        While a server that may answer owes the only reply, it is inside that server's own margin, so that
        the reply comes first. It is twice the Go client's, as a thread must also wait for the interpreter.
        """
        if holder in (Health.READY, Health.SILENT) and not self._refusals:
            return self._least_margin()
        return min(self._allowed / 4, 0.05)

    def _least_margin(self) -> float:
        return min(max(self._allowed * 0.08, 0.004), 0.02)

    def _ask(self, server: Server) -> Answer | Refusal | RequestError | None:
        while self._left() > 0:
            with contextlib.suppress(AskAgainError):
                return self._send(server)
        return None

    def _send(self, server: Server) -> Answer | Refusal | RequestError | None:
        # The deadline stays as it was, since a short one makes stations vouch more often.
        request = self._request | {"deadline_ms": round(1000 * self._allowed)}
        left = max(0, self._left())
        if age_ms := int(1000 * (self._allowed - left)):
            request["age_ms"] = age_ms
        # What a server keeps back of a short deadline is hardly more than this client does.
        way_back = min(max(self._allowed / 8, 0.005), 0.03)
        if spent_ms := age_ms + max(0, round(1000 * (self._least_margin() + LEAST_LEAD - way_back))):
            request["spent_ms"] = min(spent_ms, request["deadline_ms"])
        return server.query(request, timeout=left + 1)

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
        if outcome.reason == "overloaded":
            # One that comes late from the evidence leaves another server too little time.
            # One without a version was never begun.
            late = outcome.version and self._left() < self._allowed / 2
            if late and not self._refusals and not self._running:
                return outcome
            self._overloaded.add(server)
        self._refusals.append(outcome)
        return None


def _looseness(refusal: Refusal) -> float:
    """The width of all its groups together. Its own bounds only span theirs."""
    parts = [group if isinstance(group, Group) else group.bound for group in refusal.groups.values()]
    return sum(part.high - part.low for part in parts or [refusal.bound])
