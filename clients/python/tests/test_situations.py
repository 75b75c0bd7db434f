"""The table that the Go client is held to as well."""

import contextlib
import json
import unittest
from pathlib import Path

from bracket import Client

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
                    if "fault" in server:
                        {"dead": fake.kill, "paused": fake.running.clear}[server["fault"]]()
                if all(fake.running.is_set() for fake in fakes):
                    stack.enter_context(never_silent)
                client = stack.enter_context(Client([fake.address for fake in fakes]))
                reply = client.query("sum(load)", accuracy=0, deadline_ms=3000)
                self.assertEqual(reply.id, situation["returns"])
