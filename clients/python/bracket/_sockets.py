"""Opening a socket, and waiting for one."""

import contextlib
import os
import selectors
import socket
import sys
import time

# An address has this long to itself, before the next is tried beside it.
HEAD_START = 0.03

_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


def ready(link: socket.socket, event: int, timeout: float | None) -> bool:
    with _Selector() as selector:
        selector.register(link, event)
        return bool(selector.select(timeout))


def connect(addresses: list[str], port: int, timeout: float) -> tuple[socket.socket, str]:
    """Returns the first connection that is made, and its address. A dead address holds up no other."""
    limit, untried = time.monotonic() + timeout, addresses[::-1]
    failure: OSError = TimeoutError("timed out")
    with _Selector() as trying, contextlib.ExitStack() as links:
        while (untried or trying.get_map()) and (left := limit - time.monotonic()) > 0:
            try:
                if untried:
                    address = untried.pop()
                    family, kind, _, _, place = socket.getaddrinfo(address, port, type=socket.SOCK_STREAM)[0]
                    link = links.enter_context(socket.socket(family, kind))
                    link.setblocking(False)
                    with contextlib.suppress(BlockingIOError):
                        link.connect(place)
                    trying.register(link, selectors.EVENT_WRITE, (link, address))
                for key, _ in trying.select(min(left, HEAD_START) if untried else left):
                    link, address = trying.unregister(key.fileobj).data
                    return _connected(link, timeout), address
            except OSError as error:
                failure = error
        raise TimeoutError("timed out") if trying.get_map() else failure


def _connected(link: socket.socket, timeout: float) -> socket.socket:
    if code := link.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(code, os.strerror(code))
    link = socket.socket(fileno=link.detach())  # which spares it when the others are closed
    link.settimeout(timeout)
    return link


def resend_soon(link: socket.socket) -> bool:
    """Has TCP resend, and acknowledge, within 8 ms if it can. Its own 200 ms is a whole deadline."""
    tcp_rto_min_us = 45
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # Linux before 6.15 refuses
            link.setsockopt(socket.IPPROTO_TCP, tcp_rto_min_us, 8000)
            return True
    return False
