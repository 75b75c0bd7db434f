"""Forks, signals and pools of processes."""

import gc
import os
import pickle
import signal
import socket
import threading
import time
import unittest
import warnings
from typing import Any
from unittest import mock

from bracket import Answer, Client, Refusal, RequestError

from .child import in_child
from .fake import Fake


def answered(client: Client) -> bool:
    return isinstance(client.query("sum(load)", accuracy=0, deadline_ms=10_000), Answer)


class ProcessTest(unittest.TestCase):
    def setUp(self) -> None:
        self.fake = Fake(0)
        self.addCleanup(self.fake.kill)

    def test_no_socket_is_left_for_a_warning(self) -> None:
        parents = Client(self.fake.address)
        self.addCleanup(parents.close)
        self.assertTrue(answered(parents))

        def job() -> bool:
            with warnings.catch_warnings(record=True) as seen:
                warnings.simplefilter("always")
                both = answered(parents) and answered(Client(self.fake.address))
                gc.collect()
            return both and not any(f"{self.fake.server_port})>" in str(w.message) for w in seen)

        self.assertTrue(in_child(job))

    def test_a_child_with_its_ancestors_process_id_has_connections_of_its_own(self) -> None:
        with Client(self.fake.address) as client, mock.patch("os.getpid", return_value=os.getpid()):
            self.assertTrue(answered(client))
            self.assertTrue(in_child(lambda: answered(client)))
        self.assertEqual(len({request["port"] for request in self.fake.requests}), 2)

    def test_a_mistake_can_be_sent_to_another_process(self) -> None:
        error = pickle.loads(pickle.dumps(RequestError("no_match", "no such feeder")))
        self.assertEqual((type(error), error.code, str(error)), (RequestError, "no_match", "no such feeder"))

    def test_a_slow_signal_handler_hangs_no_query(self) -> None:
        def job() -> bool:
            signal.signal(signal.SIGUSR1, lambda *_: time.sleep(0.03))
            for delay in 0.1, 0.2, 0.3:
                threading.Timer(delay, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1)).start()
            return isinstance(Client(self.fake.address).query("sum(load) > 1", deadline_ms=500), Refusal)

        self.fake.kill()
        self.assertTrue(in_child(job))

    @mock.patch("bracket._names.FORK_WAITS", 60, create=True)
    def test_a_fork_waits_for_a_lookup(self) -> None:
        library, inside, real = threading.Lock(), threading.Event(), socket.getaddrinfo

        def look_up(host: str, *args: Any, **options: Any) -> Any:
            if host == "grid.test":
                with library:
                    inside.set()
                    time.sleep(0.1)
            return real("127.0.0.1", *args, **options)

        with (
            mock.patch("socket.getaddrinfo", look_up),
            Client(f"http://grid.test:{self.fake.server_port}") as client,
        ):
            (other := threading.Thread(target=answered, args=(client,))).start()
            inside.wait()
            self.assertTrue(in_child(lambda: answered(client)))
            other.join()

    @unittest.skipUnless("REVOKED_SITE" in os.environ, "needs the credentials that python_test.go makes")
    def test_a_child_keeps_the_addresses_that_its_parent_found(self) -> None:
        site, real = os.environ["REVOKED_SITE"], socket.getaddrinfo
        secure = Fake(0, f"{site}/stolen/identity.pem")
        self.addCleanup(secure.kill)

        def no_name_server(host: str, port: int, *_: Any, **__: Any) -> Any:
            return real(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)

        with Client(f"localhost:{secure.server_port}", ca=f"{site}/admin/ca.pem") as client:
            self.assertTrue(answered(client))
            with mock.patch("socket.getaddrinfo", no_name_server):
                self.assertTrue(in_child(lambda: answered(client)))
