"""TLS that a fork cannot catch halfway.

OpenSSL has locks of its own. One that another thread holds at a fork is never released in the child.
"""

import encodings.idna  # noqa: F401  A thread that imported it during a fork would leave that locked too.
import http.client
import os
import selectors
import ssl
import threading
import time
from collections.abc import Callable
from typing import Any

_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class _Gate:
    """Any number of threads may be inside. A fork waits until none is."""

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        self._entry = threading.RLock()
        self._inside: set[int] = set()

    def __enter__(self) -> None:
        with self._entry:
            self._inside.add(threading.get_ident())

    def __exit__(self, *_: object) -> None:
        self._inside.discard(threading.get_ident())

    def shut(self) -> None:
        self._entry.acquire()
        while self._inside - {threading.get_ident()}:
            time.sleep(0.0002)

    def open(self) -> None:
        self._entry.release()


openssl = _Gate()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=openssl.shut, after_in_parent=openssl.open, after_in_child=openssl.reset)


class _Socket(ssl.SSLSocket):
    """Waits for the network outside the gate, so that a fork never does."""

    def do_handshake(self, block: bool = False) -> None:
        self._step(super().do_handshake)

    def read(self, *args: Any) -> Any:
        return self._step(super().read, *args)

    def send(self, *args: Any) -> Any:
        return self._step(super().send, *args)

    def _step(self, call: Callable[..., Any], *args: Any) -> Any:
        timeout = self.gettimeout()
        self.settimeout(0)
        try:
            while True:
                try:
                    with openssl:
                        return call(*args)
                except ssl.SSLWantReadError:
                    self._wait(selectors.EVENT_READ, timeout)
                except ssl.SSLWantWriteError:
                    self._wait(selectors.EVENT_WRITE, timeout)
        finally:
            self.settimeout(timeout)

    def _wait(self, event: int, timeout: float | None) -> None:
        with _Selector() as selector:
            selector.register(self, event)
            if not selector.select(timeout):
                raise TimeoutError("timed out")


def new_context(ca: str | None) -> ssl.SSLContext:
    with openssl:
        context = ssl.create_default_context(cafile=ca)
    context.sslsocket_class = _Socket
    return context


class SecureConnection(http.client.HTTPConnection):
    default_port = http.client.HTTPS_PORT

    def __init__(self, host: str, port: int | None, timeout: float, context: ssl.SSLContext) -> None:
        super().__init__(host, port, timeout)
        self._tls = context

    def connect(self) -> None:
        super().connect()
        with openssl:
            self.sock = self._tls.wrap_socket(
                self.sock, server_hostname=self.host, do_handshake_on_connect=False
            )
        self.sock.do_handshake()
