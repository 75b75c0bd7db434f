"""TLS that a fork cannot catch halfway."""

import encodings.idna  # noqa: F401  A thread that imported it during a fork would leave that locked too.
import http.client
import selectors
import ssl
from collections.abc import Callable
from typing import Any

from . import _forks, _sockets
from ._tunnel import Tunnel

SITE_AUTHORITY = "Bracket site "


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
                    with _forks.held_off():
                        return call(*args)
                except ssl.SSLWantReadError:
                    self._wait(selectors.EVENT_READ, timeout)
                except ssl.SSLWantWriteError:
                    self._wait(selectors.EVENT_WRITE, timeout)
        finally:
            self.settimeout(timeout)

    def _wait(self, event: int, timeout: float | None) -> None:
        if not _sockets.ready(self, event, timeout):
            raise TimeoutError("timed out")


def new_context(ca: str | None) -> ssl.SSLContext:
    with _forks.held_off():
        context = ssl.create_default_context(cafile=ca)
    if ca and any(SITE_AUTHORITY in str(authority["subject"]) for authority in context.get_ca_certs()):
        # A server that also has the company's certificate then shows the site's.
        context.set_alpn_protocols(["http/1.1", "bracket-site"])
    context.sslsocket_class = _Socket
    return context


class SecureConnection(http.client.HTTPConnection):
    default_port = http.client.HTTPS_PORT

    def __init__(
        self,
        host: str,
        port: int | None,
        timeout: float,
        context: ssl.SSLContext,
        tunnel: Tunnel | None = None,
    ) -> None:
        port = port or self.default_port
        super().__init__(tunnel.host if tunnel else host, tunnel.port if tunnel else port, timeout)
        if tunnel:
            self.set_tunnel(host, port, tunnel.headers)
        self._tls, self._server_name = context, host

    def connect(self) -> None:
        super().connect()
        with _forks.held_off():
            self.sock = self._tls.wrap_socket(
                self.sock, server_hostname=self._server_name, do_handshake_on_connect=False
            )
        self.sock.do_handshake()
