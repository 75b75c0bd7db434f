import socket
import threading
import unittest
import uuid
from typing import Any
from unittest import mock

from bracket import Answer, Client, Refusal
from bracket._names import Name

from .fake import Fake


class SlowNameServerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.answers, self.lookups = threading.Event(), 0
        self.host = f"{uuid.uuid4()}.test"  # an earlier test's lookup may begin only now
        real = socket.getaddrinfo

        def slowly(host: str, *args: Any, **options: Any) -> Any:
            if host == self.host:
                self.lookups += 1
                self.answers.wait()
            return real("127.0.0.1", *args, **options)

        patch = mock.patch("socket.getaddrinfo", slowly)
        patch.start()
        self.addCleanup(patch.stop)
        self.addCleanup(self.answers.set)

    def test_queries_share_one_lookup_and_are_refused_until_it_ends(self) -> None:
        fake = Fake(0)
        client = Client("http://" + fake.address.replace("127.0.0.1", self.host))
        self.addCleanup(client.close)
        self.addCleanup(fake.kill)
        for _ in range(3):
            self.assertIsInstance(client.query("sum(load)", accuracy=0, deadline_ms=50), Refusal)
        self.assertEqual(self.lookups, 1)
        self.answers.set()
        self.assertIsInstance(client.query("sum(load)", accuracy=0, deadline_ms=10_000), Answer)

    def test_an_old_address_serves_only_where_a_certificate_checks_it(self) -> None:
        verified, plain = Name(self.host, verified=True), Name(self.host, verified=False)
        self.answers.set()
        for name in verified, plain:
            name.addresses(10)
            name._kept_until = 0
        self.answers.clear()
        self.assertEqual(verified.addresses(10), ["127.0.0.1"])
        self.assertRaises(TimeoutError, plain.addresses, 0.01)
