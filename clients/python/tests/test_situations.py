"""The table that the Go client is held to as well."""

import contextlib
import json
import unittest
from pathlib import Path

from bracket import Client, RequestError

from .fake import Fake
from .test_client import never_silent, rank


class SituationTest(unittest.TestCase):
    def test_situations_that_every_client_meets(self) -> None:
        for situation in json.loads(Path("../situations.json").read_text()):
            with self.subTest(situation["name"]), contextlib.ExitStack() as stack:
                servers = situation["servers"]
                fakes = sorted((Fake(0) for _ in servers), key=lambda fake: rank(fake.address), reverse=True)
                for place, (fake, server) in enumerate(zip(fakes, servers, strict=True)):
                    stack.callback(fake.kill)
                    fake.reply = server.get("reply", {}) | {"id": str(place)}
                    fake.delay = server.get("after_ms", 0) / 1000
                    if server.get("fault") in ("dead", "paused"):
                        {"dead": fake.kill, "paused": fake.running.clear}[server["fault"]]()
                if all(fake.running.is_set() for fake in fakes):
                    stack.enter_context(never_silent)
                client = stack.enter_context(Client([fake.address for fake in fakes]))
                if servers[0].get("fault") == "old connections refuse":
                    fakes[0].delay = 0.1  # A health check then opens a second connection.
                    client.query("sum(load)", accuracy=0, deadline_ms=3000)
                    fakes[0].delay = 0
                    fakes[0].cut_off, fakes[0].cut_off_methods = set(fakes[0].ports), {"POST"}
                reply = client.query("sum(load)", accuracy=0, deadline_ms=3000)
                self.assertEqual(reply.id, situation["returns"])

    def test_a_request_that_is_too_large_is_a_mistake_whatever_the_server_does(self) -> None:
        (fake := Fake(0)).kill()
        with Client(fake.address) as client, self.assertRaises(RequestError) as caught:
            client.query("sum(load)" + " " * 7_000_000, accuracy=0)
        self.assertEqual(caught.exception.code, "body_too_large")
