"""One server: its connections and its health."""

import contextlib
import http.client
import ipaddress
import json
import socket
import ssl
import sys
import threading
import time
from collections import deque
from enum import IntEnum
from typing import Any
from urllib.parse import urlsplit

from ._trust import Trust
from .replies import Answer, Refusal, RequestError, parse_reply

# A server is silent once a health check has taken this much longer than three usual ones.
CHECK_GRACE = 0.02
CHECK_TIMEOUT = 0.5


class Health(IntEnum):
    """From best to worst."""

    READY = 0
    UNREADY = 1  # replies, but only to refuse
    SILENT = 2  # neither replies nor fails: paused, or cut off
    DOWN = 3  # connections fail


class Server:
    """A sick server is tried again by health checks alone, so finding out never risks a query."""

    def __init__(self, address: str, token: str | None, ca: str | None) -> None:
        url = urlsplit(address if "://" in address else "//" + address)
        if not url.hostname or url.scheme not in ("", "http", "https"):
            raise ValueError(f"server address {address!r} is neither HOST:PORT nor an HTTP URL")
        plain = url.scheme == "http" or (not url.scheme and not ca and _is_loopback(url.hostname))
        self.address = address
        self.health = Health.READY
        self.fault = "no reply in time"
        self._host, self._port, self._prefix = url.hostname, url.port, url.path.rstrip("/")
        self._trust = None if plain else Trust(ca)
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = "Bearer " + token.strip()
        self._idle: deque[tuple[http.client.HTTPConnection, ssl.SSLContext | None]] = deque()
        self._checking = threading.Lock()
        self._check_began = 0.0
        self._check_time = 0.0

    def close(self) -> None:
        while self._idle:
            self._idle.pop()[0].close()

    def query(self, request: dict[str, Any], timeout: float) -> Answer | Refusal | RequestError | None:
        """Returns None if the server failed."""
        try:
            status, body = self._exchange("POST", "/v1/query", json.dumps(request).encode(), timeout)
            data = json.loads(body)
            if status >= 500:
                raise ConnectionError(data["error"])
            if status != 200:
                return RequestError(data["code"], data["error"])
            reply = parse_reply(data)
        except TimeoutError:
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
        return reply

    def check(self) -> None:
        """Starts a health check, or notices that the running one is overdue. Never blocks."""
        if self._checking.acquire(blocking=False):
            self._check_began = time.monotonic()
            threading.Thread(target=self._run_check, daemon=True).start()
        elif time.monotonic() - self._check_began > self._patience():
            self.health = max(self.health, Health.SILENT)

    def _patience(self) -> float:
        return CHECK_GRACE + 3 * self._check_time

    def _run_check(self) -> None:
        try:
            status, _ = self._exchange("GET", "/readyz", None, CHECK_TIMEOUT + 2 * self._patience())
            # The cap keeps one long pause from teaching the client to put up with the next.
            took = min(time.monotonic() - self._check_began, self._patience())
            self._check_time += (took - self._check_time) / 4
            self.health = Health.READY if status == 200 else Health.UNREADY
        except (OSError, http.client.HTTPException) as error:
            self._fail(error)
        finally:
            self._checking.release()

    def _fail(self, error: Exception) -> None:
        self.fault, self.health = repr(error), Health.DOWN

    def _exchange(self, method: str, path: str, body: bytes | None, timeout: float) -> tuple[int, bytes]:
        tls = self._trust.context() if self._trust else None
        while True:
            connection = self._connection(tls, timeout)
            reused, headers = connection.sock is not None, self._headers
            try:
                if not reused:
                    connection.connect()
                    if _resend_soon(connection.sock):
                        headers = headers | {"Bracket-Prompt-Acks": "1"}
                connection.request(method, self._prefix + path, body, headers)
                response = connection.getresponse()
                result = response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                if reused and not isinstance(error, TimeoutError):
                    continue  # the server closed it while it was idle
                raise
            self._idle.append((connection, tls))
            return result

    def _connection(self, tls: ssl.SSLContext | None, timeout: float) -> http.client.HTTPConnection:
        try:
            connection, made_with = self._idle.pop()
            while made_with is not tls:  # its certificate may have been revoked since
                connection.close()
                connection, made_with = self._idle.pop()
        except IndexError:
            if tls:
                return http.client.HTTPSConnection(self._host, self._port, timeout=timeout, context=tls)
            return http.client.HTTPConnection(self._host, self._port, timeout=timeout)
        connection.timeout = timeout
        if connection.sock:
            connection.sock.settimeout(timeout)
        return connection


def _resend_soon(link: socket.socket) -> bool:
    """Has TCP resend, and acknowledge, within 8 ms if it can. Its own 200 ms is a whole deadline."""
    tcp_rto_min_us = 45
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # Linux before 6.15 refuses
            link.setsockopt(socket.IPPROTO_TCP, tcp_rto_min_us, 8000)
            return True
    return False


def _is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False
