"""Where a server's name leads, when a name server may be slow to say."""

import contextlib
import ipaddress
import math
import socket
import threading
import time

from . import _forks, _sockets, _threads

# A connection waits this long for a new answer, if an older one will do.
PATIENCE = 0.01
# A fork waits this long for a lookup. A slower one is waiting for a name server, and holds no lock meanwhile.
FORK_WAITS = 0.25


class Name:
    """One lookup runs at a time, and outlasts those who wait for it.

    A resolver whose first name server is down takes 5 s over each, which is longer than most deadlines.
    """

    def __init__(self, host: str, verified: bool) -> None:
        """verified says that a certificate would show an old address to be wrong."""
        self._host, self._verified = host, verified
        self.start_afresh()
        self._addresses: list[str] = []
        # Where connections go first, as a place in the addresses.
        self._favourite = 0
        self._kept_until = 0.0
        self._error: Exception | None = None
        with contextlib.suppress(ValueError):
            self._addresses, self._kept_until = [str(ipaddress.ip_address(host))], math.inf

    def start_afresh(self) -> None:
        """Forgets a lookup that stayed with the parent process, and keeps the addresses."""
        self._lock = threading.Lock()
        self._done = threading.Event()
        self._done.set()

    def connect(self, addresses: list[str], port: int, timeout: float) -> socket.socket:
        first = self._favourite % len(addresses)
        link, address = _sockets.connect(addresses[first:] + addresses[:first], port, timeout)
        self._favourite = addresses.index(address)
        return link

    def move_on(self) -> None:
        """Favours the next address, which may be another server's."""
        self._favourite += 1

    def addresses(self, timeout: float) -> list[str]:
        with self._lock:
            if time.monotonic() < self._kept_until:
                return self._addresses
            if self._done.is_set():
                _threads.start(self._look_up)
                self._done = threading.Event()
            done, fallback = self._done, self._verified and bool(self._addresses)
        answered = done.wait(PATIENCE if fallback else timeout)
        if fallback or (answered and not self._error):
            return self._addresses
        if answered:
            raise OSError(f"cannot look up {self._host}: {self._error}")
        raise TimeoutError(f"no name server has answered for {self._host}")

    def _look_up(self) -> None:
        began, found, failure = time.monotonic(), [], None
        try:
            numeric = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV  # which keeps an IPv6 zone
            with _forks.held_off(FORK_WAITS):
                places = socket.getaddrinfo(self._host, 0, type=socket.SOCK_STREAM)
                found = [socket.getnameinfo(place[4], numeric)[0] for place in places]
        except (OSError, ValueError) as error:
            failure = error
        with self._lock:
            if found:
                now = time.monotonic()
                self._addresses, self._kept_until = found, now + 2 * min(now - began, 30)
            self._error = failure
            self._done.set()
