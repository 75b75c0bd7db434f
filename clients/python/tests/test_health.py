import http.client
import os
import socket
import ssl
import threading
import time
import unittest
from collections.abc import Callable
from typing import Any
from unittest import mock

from bracket import Answer, Client, Refusal, _forks
from bracket._race import Race
from bracket._server import Health
from bracket._tls import SecureConnection, new_context

from .child import in_child
from .fake import Fake


class HealthTest(unittest.TestCase):
    def setUp(self) -> None:
        self.fake = Fake(0)
        self.client = Client(self.fake.address)
        self.server = self.client._servers[0]
        self.addCleanup(self.client.close)
        self.addCleanup(self.fake.kill)

    def check_until(self, holds: Callable[[], bool]) -> None:
        limit = time.monotonic() + 20
        while not holds():
            self.assertLess(time.monotonic(), limit)
            self.server.check()
            time.sleep(0.01)

    def expect_answer(self) -> None:
        self.assertIsInstance(self.client.query("sum(load)", accuracy=0, deadline_ms=10_000), Answer)

    def test_a_distant_server_is_asked_and_told_how_far_it_is(self) -> None:
        self.fake.check_delay = 0.7
        self.check_until(lambda: "time" not in self.server.fault or self.server.health == Health.DOWN)
        self.expect_answer()
        self.check_until(lambda: min(self.server._round_trips) >= 0.7)
        self.expect_answer()
        self.assertGreaterEqual(self.fake.requests[-1]["round_trip_ms"], 700)

    @mock.patch("bracket._server.Server.check", mock.Mock())
    def test_a_round_trip_is_not_told_once_it_is_old_or_a_reply_has_been_quicker(self) -> None:
        for _ in range(2):
            self.server._checked(200, 9, 9)
        self.expect_answer()
        self.expect_answer()
        with mock.patch("bracket._server.ROUND_TRIP_LASTS", 0):
            for took in (0.0025, 9, 9):
                self.server._checked(200, took, took)
            self.expect_answer()
        told = [request["round_trip_ms"] for request in self.fake.requests]
        self.assertEqual(told[0], 2 * 9000)  # it opened the connection
        self.assertLess(told[1], 9000)
        self.assertLessEqual(told[2], 2)

    @mock.patch("bracket._server.Server.check", mock.Mock())
    def test_a_first_query_and_a_rare_one_tell_their_way_too(self) -> None:
        connect = http.client.HTTPConnection.connect

        def slowly(connection: http.client.HTTPConnection) -> None:
            time.sleep(0.1)
            connect(connection)

        self.fake.delay = 0.1
        with mock.patch("http.client.HTTPConnection.connect", slowly):
            self.expect_answer()
        self.server._checked(200, 0.125, 0.125)
        self.expect_answer()
        with mock.patch("bracket._server.ROUND_TRIP_LASTS", 0):
            self.expect_answer()
        told = [request["round_trip_ms"] for request in self.fake.requests]
        self.assertEqual((told[0] >= 200, told[1], 100 <= told[2] <= 125), (True, 125, True))

    @mock.patch("bracket._server.Server.check", mock.Mock())
    def test_a_first_query_through_a_tunnel_is_asked_again_once_its_length_is_known(self) -> None:
        requests: list[dict[str, Any]] = []
        over, refusal = threading.Event(), Refusal(reason="too_slow")
        self.addCleanup(over.set)

        def query(request: dict[str, Any], timeout: float) -> Refusal:
            requests.append(request)
            if len(requests) == 1:
                self.server._checked(200, 2, 1)
                over.wait()
            return refusal

        with mock.patch.object(self.server, "query", query):
            self.assertIs(self.client.query("sum(load)", accuracy=0, deadline_ms=2000), refusal)
        self.assertEqual(len(requests), 2)

    def test_a_short_deadline_has_its_refusal_due_well_before_the_client_gives_up(self) -> None:
        for deadline_ms, way_back_ms in (20, 5), (40, 5), (80, 10), (200, 25), (1000, 30):
            with mock.patch.object(self.server, "query") as query, mock.patch("time.monotonic", lambda: 0):
                race = Race([self.server], {}, deadline_ms / 1000)
                race._ask(self.server)
            request = query.call_args.args[0]
            spent_ms = request.get("spent_ms", 0)
            self.assertGreaterEqual(spent_ms + way_back_ms - 1000 * race._margin(Health.READY), 4.5)
            self.assertEqual(("age_ms" in request, spent_ms > 0), (False, deadline_ms < 200))

    def test_a_check_that_opens_a_connection_does_not_count_its_handshakes(self) -> None:
        site = os.environ["REVOKED_SITE"]
        secure = Fake(0, f"{site}/stolen/identity.pem")
        self.addCleanup(secure.kill)
        server = Client(secure.address, ca=f"{site}/admin/ca.pem")._servers[0]
        secure.check_delay, server._check_timeout = 0.03, 60
        for _ in range(2):
            began = time.monotonic()
            server._check_once()
            self.assertTrue(0.01 <= server._round_trips[1] <= (time.monotonic() - began) / 3)
            server.close()

    def test_a_proxy_that_passes_no_health_check_vetoes_nothing(self) -> None:
        self.fake.check_status, self.server.health = 404, Health.DOWN
        self.expect_answer()
        self.check_until(lambda: self.server.health == Health.READY)

    def test_a_missing_authority_is_named_as_the_cause(self) -> None:
        complaint = mock.Mock(status=400, read=lambda: b"Client sent an HTTP request to an HTTPS server.\n")
        with mock.patch("http.client.HTTPConnection.getresponse", return_value=complaint):
            self.assertIn("BRACKET_CA", repr(self.client.query("sum(load)", accuracy=0)))

    def test_one_lost_connection_ends_all_the_idle_ones(self) -> None:
        with socket.create_server(("127.0.0.1", 0), backlog=100) as firewall:
            for _ in range(60):
                lost = http.client.HTTPConnection(*firewall.getsockname())
                lost.connect()
                self.server._kept.put(lost)
            self.server.health = Health.SILENT
            self.check_until(lambda: self.server.health == Health.READY)

    def test_an_interrupted_check_is_not_the_last(self) -> None:
        self.server.health = Health.DOWN
        with mock.patch("bracket._threads.start", side_effect=KeyboardInterrupt):
            self.assertRaises(KeyboardInterrupt, self.server.check)
        self.expect_answer()

    def test_a_fork_waits_for_openssl_and_not_for_the_network(self) -> None:
        inside, left = threading.Event(), threading.Event()

        def work() -> None:
            with _forks.held_off():
                inside.set()
                time.sleep(0.2)
                left.set()

        def uses_openssl() -> bool:
            with _forks.held_off():
                return left.is_set()

        def shake_hands(port: int) -> None:
            connection = SecureConnection("127.0.0.1", port, 3600, new_context(None))
            with self.assertRaises((ssl.SSLError, ConnectionError)):
                connection.connect()
            connection.close()

        with socket.create_server(("127.0.0.1", 0)) as mute:
            threading.Thread(target=shake_hands, args=(mute.getsockname()[1],), daemon=True).start()
            with mute.accept()[0] as link:
                link.recv(1)
                threading.Thread(target=work).start()
                inside.wait()
                self.assertTrue(in_child(uses_openssl))

    def test_no_thread_that_has_used_openssl_ends(self) -> None:
        site = os.environ["REVOKED_SITE"]
        secure = Fake(0, f"{site}/stolen/identity.pem")
        self.addCleanup(secure.kill)
        secure.delay = 0.03  # brings on health checks
        users: set[threading.Thread] = set()
        replies = []
        enter = _forks.held_off

        def note() -> Any:
            users.add(threading.current_thread())
            return enter()

        def job() -> None:
            with Client(secure.address, ca=f"{site}/admin/ca.pem") as client:
                replies.append(client.query("sum(load)", accuracy=0, deadline_ms=10_000))

        with mock.patch.object(_forks, "held_off", note):
            for _ in range(20):
                (caller := threading.Thread(target=job)).start()
                caller.join()
        self.assertEqual([type(reply) for reply in replies], [Answer] * 20)
        self.assertEqual({thread.is_alive() for thread in users}, {True})
        self.assertLess(len(users), 20)
