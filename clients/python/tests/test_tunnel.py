import os
import socket
import unittest
from typing import Any
from unittest import mock

from bracket import Answer, Client, Refusal

from .fake import Fake


@unittest.skipUnless("COMPANY_PROXY" in os.environ, "needs the proxy and credentials of python_test.go")
class CompanyProxyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.site, self.proxy = os.environ["REVOKED_SITE"], os.environ["COMPANY_PROXY"]
        real = socket.getaddrinfo

        def only_loopback(host: str, *args: Any, **options: Any) -> Any:
            if host != "127.0.0.1":
                raise socket.gaierror("only the proxy knows that name")
            return real(host, *args, **options)

        patch = mock.patch("socket.getaddrinfo", only_loopback)
        patch.start()
        self.addCleanup(patch.stop)

    def ask(self, party: str = "stolen", host: str = "far.test", **environment: str) -> str:
        self.server = Fake(7, f"{self.site}/{party}/identity.pem")
        self.addCleanup(self.server.kill)
        with mock.patch.dict(os.environ, {"HTTPS_PROXY": self.proxy} | environment, clear=True):
            client = Client(f"{host}:{self.server.server_port}", token="t", ca=f"{self.site}/admin/ca.pem")
        with client:
            reply: Answer | Refusal = client.query("sum(load)", accuracy=5, deadline_ms=2000)
        return str(reply.cause) if isinstance(reply, Refusal) else "answer"

    def test_a_query_goes_through_it(self) -> None:
        self.assertEqual(self.ask(NO_PROXY="other.test,10.0.0.0/8"), "answer")

    def test_a_revoked_server_still_gets_no_token(self) -> None:
        self.assertIn("revoked", self.ask("before"))
        self.assertEqual(self.server.requests, [])

    def test_its_refusal_is_named(self) -> None:
        cause = self.ask(HTTPS_PROXY=self.proxy.replace("ann", "bob"))
        self.assertRegex(cause, "407.*HTTPS_PROXY")
        self.assertNotIn("s%40me", cause)

    def test_some_servers_are_called_directly(self) -> None:
        self.assertIn("only the proxy knows", self.ask(NO_PROXY=".test"))
        self.assertEqual(self.ask(host="127.0.0.1", HTTPS_PROXY="socks5://127.0.0.1"), "answer")
        with mock.patch.dict(os.environ, HTTPS_PROXY="socks5://127.0.0.1", no_proxy="192.0.2.0/24"):
            Client("192.0.2.1:7400")  # which contacts nothing
            self.assertRaisesRegex(ValueError, "HTTPS_PROXY", Client, "198.51.100.1:7400")
