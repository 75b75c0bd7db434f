import dataclasses
import hashlib
import math
import os
import subprocess
import sys
import threading
import time
import unittest
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

from bracket import (
    Answer,
    Client,
    Explanation,
    Group,
    Interval,
    Listed,
    Reachable,
    Refusal,
    RefusedGroup,
    RequestError,
)

from .child import in_child
from .fake import Fake

# A busy test machine must not look like silence in the tests that count requests.
never_silent = mock.patch("bracket._server.CHECK_GRACE", 60)


def rank(address: str) -> bytes:
    return hashlib.sha256(f"http://{address}sum(load)".encode()).digest()


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        # The usual question goes to the first that is well.
        self.fakes = sorted((Fake(0) for _ in range(2)), key=lambda fake: rank(fake.address), reverse=True)
        self.fakes[1].reply["version"] = 1
        self.client = Client([fake.address for fake in reversed(self.fakes)], token="secret")
        self.addCleanup(self.client.close)
        for fake in self.fakes:
            self.addCleanup(fake.kill)

    def answer(self) -> Answer:
        reply = self.client.query("sum(load)", accuracy=0, deadline_ms=10_000)
        assert isinstance(reply, Answer), reply
        return reply

    def refusal(self, deadline_ms: int = 10_000) -> Refusal:
        reply = self.client.query("sum(load)", accuracy=0, deadline_ms=deadline_ms)
        assert isinstance(reply, Refusal), reply
        return reply

    def test_a_long_explanation_is_cheap_to_read_and_lets_the_deadline_be_kept(self) -> None:
        one = Explanation("m", "yard", 1, 2, 3, 4, probed=True, why="probed")
        self.fakes[0].reply["explain"] = [dataclasses.asdict(one) | {"newer": 1}] * 100
        with (
            mock.patch.object(Explanation, "__init__", side_effect=AssertionError("it is too slow")),
            mock.patch("bracket._server._let_others_run", side_effect=lambda item: item) as pauses,
        ):
            self.assertEqual(self.answer().explain, [one] * 100)
        self.assertGreater(pauses.call_count, 100)

    def test_lists_have_values_and_labels(self) -> None:
        self.fakes[0].reply["listed"] = [
            {"id": "t1", "low": 1, "high": 2, "labels": {"feeder": "17"}, "newer": 1}
        ]
        self.assertEqual(self.answer().listed, [Listed("t1", 1, 2, labels={"feeder": "17"})])

    def test_a_refused_group_has_its_reachable_part(self) -> None:
        group = {"status": "refusal", "verdict": "unknown", "low": 0, "high": 2, "sensors": 4}
        part = {"sensors": 3, "low": 1, "high": 2}
        groups = [
            group | {"value": word, "reachable": part | {"verdict": word}} for word in ("no", "unknown")
        ]
        self.fakes[0].reply |= {"status": "refusal", "reason": "unreachable", "groups": groups}
        for word, verdict in ("no", False), ("unknown", None):
            self.assertEqual(
                self.refusal().groups[word], RefusedGroup(Interval(0, 2), 4, Reachable(3, 1, 2, verdict))
            )

    @never_silent
    def test_slow_replies_are_not_hedged_and_a_question_keeps_its_server(self) -> None:
        for fake in self.fakes:
            fake.delay = 0.1
        self.assertEqual([self.answer().version for _ in range(4)], [0, 0, 0, 0])
        self.assertEqual([len(fake.requests) for fake in self.fakes], [4, 0])

    @never_silent
    def test_questions_are_spread(self) -> None:
        for limit in range(60):
            self.client.query(f"sum(load) > {limit}", deadline_ms=10_000)
        self.assertGreater(min(len(fake.requests) for fake in self.fakes), 5)

    @never_silent
    def test_a_near_server_is_asked_first_but_not_alone(self) -> None:
        addresses = [fake.address for fake in self.fakes]
        self.client = Client(addresses, near=addresses[1])
        self.addCleanup(self.client.close)
        self.assertEqual(self.answer().version, 1)
        self.fakes[1].refuse("no_quorum")
        self.assertEqual(self.answer().version, 0)
        self.assertRaises(ValueError, Client, addresses[0], near=addresses[1])

    @never_silent
    def test_far_server_covers_a_centre_that_never_seems_silent(self) -> None:
        addresses = [fake.address for fake in self.fakes]
        self.client = Client(addresses, near=addresses[0])
        self.addCleanup(self.client.close)
        self.fakes[0].delay = 2
        self.client.query("count(t > 1)", accuracy=0, deadline_ms=1000)
        time.sleep(0.2)
        self.assertEqual([r["spent_ms"] > 700 for fake in self.fakes[1:] for r in fake.requests], [True])

    def test_sends_token_and_zero_accuracy(self) -> None:
        self.answer()
        request = self.fakes[0].requests[0]
        self.assertEqual((request["authorization"], request["accuracy"]), ("Bearer secret", 0))

    def test_leaves_a_killed_server(self) -> None:
        self.fakes[0].kill()
        self.assertEqual(self.answer().version, 1)

    def test_leaves_a_server_that_is_not_bracket(self) -> None:
        self.fakes[0].reply = {"hello": "world"}
        self.assertEqual(self.answer().version, 1)

    def test_hedges_past_a_paused_server_and_returns_to_it(self) -> None:
        self.fakes[0].running.clear()
        self.assertEqual(self.answer().version, 1)
        self.assertEqual(self.fakes[1].requests[0]["deadline_ms"], 10_000)
        self.assertGreater(self.fakes[1].requests[0]["spent_ms"], 0)
        self.assertGreater(self.fakes[1].requests[0]["age_ms"], 0)
        self.fakes[0].running.set()
        limit = time.monotonic() + 10
        while self.answer().version != 0:
            self.assertLess(time.monotonic(), limit)

    def test_waits_for_a_majority_to_return(self) -> None:
        answer = self.fakes[0].reply
        for fake in self.fakes:
            fake.refuse("no_quorum")
        threading.Timer(0.2, setattr, (self.fakes[0], "reply", answer)).start()
        self.assertEqual(self.answer().version, 0)

    @never_silent
    def test_keeps_the_tightest_refusal(self) -> None:
        self.fakes[0].refuse("overloaded", 4)
        self.fakes[1].refuse("overloaded", 9)
        self.assertEqual(self.refusal().bound, (0, 4))
        self.assertEqual([len(fake.requests) for fake in self.fakes], [1, 1])

    def test_no_server_is_unbounded(self) -> None:
        self.fakes[0].kill()
        self.fakes[1].running.clear()
        refusal = self.refusal(300)
        self.assertEqual((refusal.reason, refusal.bound), ("no_server", (-math.inf, math.inf)))
        self.assertIn("ConnectionRefused", refusal.cause)

    @never_silent
    def test_a_refusal_cannot_be_used_as_an_answer(self) -> None:
        self.fakes[0].refuse("unreachable")
        self.fakes[0].reply["groups"] = [
            {"value": "1", "status": "answer", "verdict": "no", "low": 0, "high": 1, "sensors": 3},
            {"value": "2", "status": "refusal", "verdict": "unknown", "low": 0, "high": 9, "sensors": 4},
        ]
        refusal = self.refusal()
        self.assertFalse(any(hasattr(refusal, name) for name in ("low", "high", "verdict")))
        self.assertRaises(TypeError, bool, refusal)
        self.assertEqual(refusal.groups, {"1": Group(0, 1, 3, False), "2": RefusedGroup(Interval(0, 9), 4)})

    @unittest.skipUnless("REVOKED_SITE" in os.environ, "needs the credentials that python_test.go makes")
    def test_a_revoked_server_gets_no_more_tokens(self) -> None:
        site = os.environ["REVOKED_SITE"]
        stolen = Fake(7, f"{site}/before/identity.pem")
        self.addCleanup(stolen.kill)
        ca, folder = Path(site, "before/ca.pem"), os.getcwd()
        os.chdir(ca.parent)
        self.client = Client(stolen.address, token="secret", ca=ca.name)
        os.chdir(folder)
        self.addCleanup(self.client.close)
        self.assertEqual(self.answer().version, 7)
        older, newer = ca.read_bytes(), Path(site, "admin/ca.pem").read_bytes()
        half_copied = newer[: newer.index(b"-----BEGIN X509 CRL")]
        for text in (newer, older, half_copied):
            ca.write_bytes(text)
            self.assertIn("revoked", self.refusal(1000).cause)
        with mock.patch("os.getpid", return_value=-1):  # as in a forked worker
            self.assertIn("revoked", self.refusal(1000).cause)
        self.assertEqual(len(stolen.requests), 1)

    @never_silent
    def test_a_mistake_is_raised(self) -> None:
        self.fakes[0].status, self.fakes[0].reply = 400, {"code": "no_match", "error": "no such feeder"}
        self.assertRaisesRegex(RequestError, "no such feeder", self.answer)
        self.assertRaisesRegex(RequestError, "deadline_ms", self.refusal, 5)

    @never_silent
    def test_what_cannot_be_sent_is_no_fault_of_a_server(self) -> None:
        exact: Any = Decimal(1)
        self.assertRaisesRegex(RequestError, "Decimal", self.client.query, "sum(load)", accuracy=exact)
        self.assertRaisesRegex(ValueError, "token", Client, self.fakes[0].address, token="“secret”")

    @never_silent
    def test_watch_yields_refusals_too(self) -> None:
        home, answer = self.fakes[0], self.fakes[0].reply
        replies = self.client.watch("sum(load)", accuracy=1, every_ms=1, deadline_ms=10_000)
        self.assertIsInstance(next(replies), Answer)
        home.refuse("too_slow")
        self.assertIsInstance(next(replies), Refusal)
        home.status, home.reply = 400, {"code": "selector_too_slow", "error": "slow"}
        self.assertIsInstance(next(replies), Refusal)
        self.assertRaises(RequestError, next, self.client.watch("sum(load)", accuracy=1))
        home.status, home.reply = 200, answer
        self.assertIsInstance(next(replies), Answer)

    def test_a_watcher_gets_no_reply_from_before_a_suspend(self) -> None:
        def clock() -> float:
            return 3600 * sum(len(fake.requests) for fake in self.fakes)

        with mock.patch("bracket.client._now", clock):
            reply = next(self.client.watch("sum(load)", accuracy=1, deadline_ms=10_000))
        assert isinstance(reply, Refusal), reply
        self.assertEqual((reply.reason, reply.query), ("no_server", "sum(load)"))

    def test_sends_its_name_and_options(self) -> None:
        with Client(self.fakes[0].address, name="relay") as client:
            client.query("sum(load)", accuracy=0, deadline_ms=10_000, hurry=True, max_age_ms=5000)
        request = self.fakes[0].requests[0]
        self.assertEqual((request["client"], request["hurry"], request["max_age_ms"]), ("relay", True, 5000))

    @never_silent
    def test_a_forked_process_has_connections_of_its_own(self) -> None:
        self.client = Client(self.fakes[0].address)
        self.addCleanup(self.client.close)
        self.answer()
        self.assertTrue(in_child(lambda: self.answer().version == 0))
        self.answer()
        before, forked, _ = (request["port"] for request in self.fakes[0].requests)
        self.assertNotEqual(before, forked)

    def test_the_example_rounds_outward(self) -> None:
        for verdict, status, text in (("no", 0, "at most 10 "), ("yes", 1, "at least 8 ")):
            self.fakes[0].reply = {"status": "answer", "verdict": verdict, "low": 8.9, "high": 9.1}
            self.fakes[0].reply["unit"] = "kW"
            done = self.shed_load("1")
            self.assertEqual((done.returncode, text in done.stdout), (status, True), done)

    def shed_load(self, feeder: str) -> "subprocess.CompletedProcess[str]":
        environment = os.environ | {"BRACKET_SERVER": self.fakes[0].address}
        command = [sys.executable, "examples/shed_load.py", feeder, "5"]
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    def test_the_example_proves_nothing_about_another_feeder_or_unit(self) -> None:
        self.fakes[0].reply = {"status": "answer", "verdict": "no", "low": 1, "high": 2, "unit": "MW"}
        done = self.shed_load("017")
        self.assertEqual((done.returncode, done.stdout), (1, ""))
        self.assertIn('feeder="017"', self.fakes[0].requests[0]["query"])

    @never_silent
    def test_a_decision_by_groups_has_no_single_verdict(self) -> None:
        group = {"value": "1", "status": "answer", "low": 1, "high": 2, "sensors": 3}
        self.fakes[0].reply["groups"] = [group]
        self.assertIsNone(self.answer().verdict)
        group["verdict"] = "yes"
        answer = next(self.client.watch("sum(load)", deadline_ms=10_000))
        assert isinstance(answer, Answer), answer
        self.assertRaisesRegex(TypeError, "groups", getattr, answer, "verdict")
        self.assertTrue(dataclasses.asdict(answer)["groups"]["1"]["verdict"])
        self.assertIn("verdict=True", repr(answer))
