"""Firewalls, balancers and names with several addresses."""

import contextlib
import socket
import time
import unittest
from typing import Any
from unittest import mock

from bracket import Answer, Client
from bracket._server import RECONNECT_EVERY, Server

from .fake import Fake, Handler


class ConnectionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.fake = Fake(0)
        self.client = Client(self.fake.address)
        self.addCleanup(self.client.close)
        self.addCleanup(self.fake.kill)

    def expect_answer(self) -> None:
        self.assertIsInstance(self.client.query("sum(load)", accuracy=0, deadline_ms=10_000), Answer)

    def test_a_query_leaves_connections_that_a_firewall_has_forgotten(self) -> None:
        for self.fake.delay in 0, 0.1:  # a slow reply brings on a second connection, for health checks
            self.expect_answer()
            self.fake.forgotten = set(self.fake.ports)
            self.expect_answer()

    @mock.patch.object(Handler, "handle_expect_100", mock.Mock(return_value=True))
    def test_a_proxy_that_gives_no_receipts_gets_each_slow_query_once(self) -> None:
        self.expect_answer()
        self.fake.delay = 0.3
        for _ in range(8):
            self.expect_answer()
        self.assertLessEqual(len(self.fake.requests), 9 + 3)

    def test_a_proxy_that_refuses_to_give_receipts_is_asked_for_one_only_once(self) -> None:
        def refuse(handler: Handler) -> bool:
            handler.send_error(417)
            return False

        with mock.patch.object(Handler, "handle_expect_100", autospec=True, side_effect=refuse) as asked:
            for _ in range(3):
                self.expect_answer()
        self.assertEqual(asked.call_count, 1)

    @mock.patch("bracket._server.Server.check", mock.Mock())
    def test_each_brief_election_keeps_the_connections(self) -> None:
        server, answer = Server(self.fake.address, None, False, mock.Mock()), self.fake.reply
        self.addCleanup(server.close)
        for rest in RECONNECT_EVERY, 0:
            self.fake.refuse("no_quorum")
            server.query({}, 10)
            self.fake.reply = answer
            server.query({}, 10)
            time.sleep(rest)
        self.assertEqual(len(self.fake.ports), 1)

    def test_a_query_leaves_a_balancers_server_that_is_cut_off(self) -> None:
        self.expect_answer()
        self.fake.cut_off = set(self.fake.ports)
        self.expect_answer()

    @mock.patch("bracket._server.Server.check", mock.Mock())
    def test_a_query_that_is_sent_again_tells_the_time_that_has_gone(self) -> None:
        self.expect_answer()
        respond = Handler.respond

        def hang_up_once(handler: Handler, status: int) -> None:
            if len(self.fake.requests) == 2:
                time.sleep(0.2)
                handler.close_connection = True
            else:
                respond(handler, status)

        with mock.patch.object(Handler, "respond", hang_up_once):
            self.expect_answer()
        self.assertGreaterEqual(self.fake.requests[2].get("spent_ms", 0), 200)

    def test_an_address_that_drops_packets_holds_up_no_other(self) -> None:
        dead, real = ("127.0.0.2", self.fake.server_port), socket.getaddrinfo

        def look_up(host: str, *args: Any, **options: Any) -> Any:
            hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.1"] if host == "grid.test" else [host]
            return [real(each, *args, **options)[0] for each in hosts]

        with contextlib.ExitStack() as stack, mock.patch("socket.getaddrinfo", look_up):
            stack.enter_context(socket.create_server(dead, backlog=0))
            stack.enter_context(socket.create_connection(dead))  # which fills its queue
            self.client = stack.enter_context(Client(f"http://grid.test:{dead[1]}"))
            with mock.patch("bracket._server.Server.check"):
                self.expect_answer()
