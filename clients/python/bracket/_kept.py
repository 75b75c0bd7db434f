"""The open connections to one server that no request is using."""

import contextlib
import math
import ssl
import time
import weakref
from collections import deque
from http.client import HTTPConnection

from . import _forks


class Kept:
    """Holds the connections that one process made under one list of revoked certificates.

    None is ever dropped unclosed. The warning about that imports a module, which a fork can leave locked.
    """

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self._tls, self._process = tls, _forks.process()
        self._idle: deque[tuple[HTTPConnection, float]] = deque()
        self._closed = False
        weakref.finalize(self, _close_all, self._idle)

    def serves(self, tls: ssl.SSLContext | None) -> bool:
        """On its parent's connections, a child would read the replies to other questions."""
        return not self._closed and tls is self._tls and self._process == _forks.process()

    def take(self, longest_idle: float = math.inf) -> HTTPConnection | None:
        with contextlib.suppress(IndexError):
            while True:
                connection, since = self._idle.pop()
                if time.monotonic() - since <= longest_idle:
                    return connection
                connection.close()
        return None

    def put(self, connection: HTTPConnection) -> None:
        if connection.sock:
            self._idle.append((connection, time.monotonic()))
        if self._closed:
            _close_all(self._idle)

    def close(self) -> None:
        """Those that are in use are closed as they come back."""
        self._closed = True
        _close_all(self._idle)


def _close_all(idle: deque[tuple[HTTPConnection, float]]) -> None:
    with contextlib.suppress(IndexError):
        while True:
            idle.pop()[0].close()
