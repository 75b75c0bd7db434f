"""One server: its connections and its health."""

import hashlib
import http.client
import ipaddress
import json
import math
import selectors
import socket
import ssl
import threading
import time
from collections.abc import Callable
from enum import IntEnum
from typing import Any
from urllib.parse import urlsplit

from . import _names, _sockets, _threads
from ._kept import Kept
from ._tls import SecureConnection
from ._trust import Trust
from ._tunnel import tunnel_to
from .replies import Answer, Refusal, RequestError, parse_reply

# A server is silent once a health check has taken this much longer than three usual ones.
CHECK_GRACE = 0.02
# Its connections are given up after this. That doubles each time, since the server may only be far away.
CHECK_TIMEOUT = 0.5
LONGEST_CHECK = 4.0
# A round trip that is older than this may be of a slow spell, so the least that was ever seen is told.
ROUND_TRIP_LASTS = 10.0
# A health check takes no connection that has been idle for longer, since a firewall may have forgotten it.
CHECK_IDLE = 1.0
# A server that is not ready gets new connections this often. A balancer may then lead to another.
RECONNECT_EVERY = 1.0


class AskAgainError(Exception):
    """A kept connection has failed, or a proxy has refused a header. That says nothing about the server."""


class Health(IntEnum):
    """From best to worst."""

    READY = 0
    UNREADY = 1  # replies, but only to refuse
    SILENT = 2  # neither replies nor fails: paused, cut off or far away
    DOWN = 3  # connections fail


class Server:
    """While another is better, a sick server is tried again by health checks alone, which risk no query."""

    def __init__(self, address: str, token: str | None, has_ca: bool, trust: Callable[[], Trust]) -> None:
        url = urlsplit(address if "://" in address else "//" + address)
        if not url.hostname or url.scheme not in ("", "http", "https"):
            raise ValueError(f"server address {address!r} is neither HOST:PORT nor an HTTP URL")
        plain = url.scheme == "http" or (not url.scheme and not has_ca and _is_loopback(url.hostname))
        self.address = address
        self._host, self._port, self._prefix = url.hostname, url.port, url.path.rstrip("/")
        self._url = f"{'http' if plain else 'https'}://{url.netloc}{self._prefix}"
        self._trust = None if plain else trust()
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = "Bearer " + token.strip()
        direct = plain or _is_loopback(self._host)
        self._tunnel = None if direct else tunnel_to(self._host, self._port or http.client.HTTPS_PORT)
        first_hop = self._tunnel.host if self._tunnel else self._host
        self._name = _names.Name(first_hop, verified=not plain and not self._tunnel)
        self._kept = Kept(None)
        self.start_afresh()

    def start_afresh(self) -> None:
        """Forgets the health that a parent process found, and the locks that its threads held."""
        self.health = Health.READY
        self.fault = "no reply in time"
        self._name.start_afresh()
        self._unready_since = math.inf
        # When each connection began to fail queries. A success on another says nothing about that one.
        self._doubted: dict[http.client.HTTPConnection, float] = {}
        self._checking = threading.Lock()
        self._check_began = math.inf
        self._check_time = 0.0
        self._check_timeout = CHECK_TIMEOUT
        # Any check may meet a pause, so the lesser of two counts.
        self._round_trips = [0.0] * 2
        self._least_trip = math.inf
        self._checked_at = -math.inf
        self._gives_receipts = True  # a proxy need not
        self._refuses_receipts = False  # nor take a request that asks for one
        self._unchecked = False  # a proxy does not pass health checks on

    def rank_for(self, query: str) -> bytes:
        """Is highest for the question's home, as in the Go client."""
        return hashlib.sha256((self._url + query).encode(errors="replace")).digest()

    def close(self) -> None:
        self._doubted.clear()
        self._kept.close()

    def query(self, request: dict[str, Any], timeout: float) -> Answer | Refusal | RequestError | None:
        """Returns None if the server failed. After AskAgainError, ask again with the time left."""
        if time.monotonic() - min(self._doubted.copy().values(), default=math.inf) >= RECONNECT_EVERY:
            self.close()
        try:
            began = time.monotonic()
            status, body, _, connection = self._exchange(
                "POST", "/v1/query", json.dumps(request).encode(), timeout
            )
            # No round trip is longer than a reply takes, and a quick one brings on no health check.
            took = time.monotonic() - began
            self._round_trips = [min(trip, took) for trip in self._round_trips]
            self._least_trip = min(self._least_trip, took)
            data = json.loads(body, object_hook=_let_others_run)
            if status >= 500:
                self._doubt(connection)
                raise ConnectionError(data["error"])
            if status != 200:
                return RequestError(data["code"], data["error"])
            reply = parse_reply(data)
        except TimeoutError:
            self._gives_receipts = True
            return None  # the race is long over, and health checks have judged the server since
        except (
            OSError,
            http.client.HTTPException,
            ValueError,
            LookupError,
            TypeError,
            AttributeError,
        ) as error:
            self._fail(error)
            return None
        if isinstance(reply, Refusal) and reply.reason == "no_quorum":
            self.health = Health.UNREADY
            self._doubt(connection)
        else:
            self._unready_since = math.inf
            self._doubted.pop(connection, None)
            if self._unchecked:
                self.health = Health.READY
        return reply

    def check(self) -> None:
        """Starts a health check, or notices that the running one is overdue. Never blocks."""
        if not self._checking.locked():
            _threads.start(self._check_once)
        elif time.monotonic() - self._check_began > self._patience():
            self.health = max(self.health, Health.SILENT)

    def _patience(self) -> float:
        return CHECK_GRACE + 3 * self._check_time

    def _check_once(self) -> None:
        """Takes the lock itself, since a signal's handler may raise at any point of the caller's thread."""
        checking = self._checking
        if not checking.acquire(blocking=False):
            return
        self._check_began = began = time.monotonic()
        try:
            timeout = self._check_timeout + 2 * self._patience()
            status, _, trip, _ = self._exchange("GET", "/readyz", None, timeout)
            self._checked(status, time.monotonic() - began, trip)
        except AskAgainError:
            pass  # the next check opens a new one
        except TimeoutError:
            self._check_timeout = min(2 * self._check_timeout, LONGEST_CHECK)
            self.fault, self.health = "no reply to a health check", Health.SILENT
        except (OSError, http.client.HTTPException) as error:
            self._fail(error)
        finally:
            self._check_began = math.inf
            checking.release()

    def _checked(self, status: int, took: float, trip: float) -> None:
        # The cap keeps one long pause from teaching the client to put up with the next.
        self._check_time += (min(took, self._patience()) - self._check_time) / 4
        self._check_timeout = min(max(2 * took, CHECK_TIMEOUT), LONGEST_CHECK)
        before = trip if self._checked_at == -math.inf else self._round_trips[1]
        self._round_trips, self._checked_at = [before, trip], time.monotonic()
        self._least_trip = min(self._least_trip, trip)
        self._unchecked = 300 <= status < 500
        if status == 200 or (self._unchecked and self.health in (Health.READY, Health.SILENT)):
            self.health, self._unready_since = Health.READY, math.inf
        else:
            self.health = Health.UNREADY
            self._seek_another()

    def _doubt(self, connection: http.client.HTTPConnection) -> None:
        self._doubted.setdefault(connection, time.monotonic())
        self._seek_another()

    def _seek_another(self) -> None:
        self._unready_since = min(self._unready_since, time.monotonic())
        if time.monotonic() - self._unready_since >= RECONNECT_EVERY:
            self._unready_since = math.inf
            self._name.move_on()
            self.close()

    def may_be_tunnelled(self) -> bool:
        """A tunnel takes a connection at once, so only TLS or a health check shows what lies beyond it."""
        return self._trust is None and self._checked_at == -math.inf

    def round_trip(self) -> float:
        """Is zero until a health check has measured it."""
        if self._checked_at == -math.inf:
            return 0
        recent = time.monotonic() - self._checked_at < ROUND_TRIP_LASTS
        return min(self._round_trips) if recent else self._least_trip

    def _fail(self, error: Exception) -> None:
        way = f" through HTTPS_PROXY {self._tunnel.host}:{self._tunnel.port}" if self._tunnel else ""
        self.fault, self.health = repr(error) + way, Health.DOWN

    def _exchange(
        self, method: str, path: str, body: bytes | None, timeout: float
    ) -> tuple[int, bytes, float, http.client.HTTPConnection]:
        """Also returns the time for each of the round trips that it took, and the connection."""
        tls = self._trust.context() if self._trust else None
        kept = self._kept_for(tls)
        connection = kept.take(math.inf if body else CHECK_IDLE) or self._unopened(tls, timeout)
        reused, headers, handshakes = connection.sock is not None, dict(self._headers), 2 if tls else 1
        on_the_way, began = self.round_trip(), time.monotonic()
        try:
            if not reused:
                self._aim(connection, timeout)
                looking, began = time.monotonic() - began, time.monotonic()  # it is no round trip
                connection.connect()
                opening = max(time.monotonic() - began, on_the_way)  # a tunnel hides its own handshake
                on_the_way = looking + opening + (on_the_way or opening / handshakes)
                if _sockets.resend_soon(connection.sock):
                    headers["Bracket-Prompt-Acks"] = "1"
            if body and self._gives_receipts and not self._refuses_receipts:
                headers["Expect"] = "100-continue"
            if on_the_way >= 0.001:
                headers["Bracket-Round-Trip-Ms"] = str(int(1000 * on_the_way))
            connection.sock.settimeout(timeout)
            connection.request(method, self._prefix + path, body, headers)
            if "Expect" in headers:
                self._await_receipt(connection.sock, reused, timeout)
            response = connection.getresponse()
            result = response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            if reused or isinstance(error, TimeoutError):
                kept.close()  # whatever lost this connection has lost the others too
            if reused and not isinstance(error, TimeoutError):
                raise AskAgainError from error
            raise
        self._raise_if_turned_away(connection, *result, "Expect" in headers)
        kept.put(connection)
        return *result, (time.monotonic() - began) / (1 if reused else 1 + handshakes), connection

    def _raise_if_turned_away(
        self, connection: http.client.HTTPConnection, status: int, body: bytes, asked_receipt: bool
    ) -> None:
        if status == 400 and body.startswith(b"Client sent an HTTP request to an HTTPS server"):
            connection.close()
            raise ConnectionError("this server needs HTTPS: give the site's ca.pem as ca or BRACKET_CA")
        if status == 417 and asked_receipt:
            connection.close()
            self._refuses_receipts = True
            raise AskAgainError

    def _kept_for(self, tls: ssl.SSLContext | None) -> Kept:
        if not (kept := self._kept).serves(tls):
            kept.close()
            self._kept = kept = Kept(tls)
        return kept

    def _await_receipt(self, link: socket.socket, reused: bool, timeout: float) -> None:
        """Waits for the "100 Continue" that tells a slow reply from a connection that a firewall forgot."""
        sent, overtaken = time.monotonic(), False
        while not _sockets.ready(link, selectors.EVENT_READ, min(self._patience(), timeout)):
            if overtaken and not reused:
                self._gives_receipts = False
                return
            if overtaken:
                raise ConnectionError("the server replies only on other connections")
            if time.monotonic() - sent >= timeout:
                raise TimeoutError("timed out")
            overtaken = self._checked_at > sent

    def _aim(self, connection: http.client.HTTPConnection, timeout: float) -> None:
        """Keeps a connection from looking its host up itself. It still needs the name, for TLS."""
        name, addresses, port = self._name, self._name.addresses(timeout), connection.port
        connection._create_connection = lambda *_: name.connect(addresses, port, timeout)  # type: ignore[attr-defined]

    def _unopened(self, tls: ssl.SSLContext | None, timeout: float) -> http.client.HTTPConnection:
        if tls:
            return SecureConnection(self._host, self._port, timeout, tls, self._tunnel)
        return http.client.HTTPConnection(self._host, self._port, timeout=timeout)


def _let_others_run(data: dict[str, Any]) -> dict[str, Any]:
    """The parser otherwise holds the interpreter throughout, and no thread can return by its deadline."""
    return data


def _is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False
