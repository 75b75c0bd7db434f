"""A server whose reply can be set, and which can be paused like a stopped process."""

import json
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any


class Fake(ThreadingHTTPServer):
    def __init__(self, version: int, identity: str | None = None) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        if identity:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.load_cert_chain(identity)
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.address = f"127.0.0.1:{self.server_port}"
        self.status = 200
        self.reply: dict[str, Any] = {"status": "answer", "low": 1, "high": 2, "version": version}
        self.delay = 0.0
        self.check_delay = 0.0
        self.check_status = 200
        self.requests: list[dict[str, Any]] = []
        # The client's ports. A firewall has forgotten some, and others lead to a server that is cut off.
        self.ports: set[int] = set()
        self.forgotten: set[int] = set()
        self.cut_off: set[int] = set()
        self.cut_off_methods = {"GET", "POST"}
        self.running = threading.Event()
        self.running.set()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def refuse(self, reason: str, width: float = 9) -> None:
        self.reply = {"status": "refusal", "reason": reason, "low": 0, "high": width}

    def kill(self) -> None:
        self.running.set()
        self.shutdown()
        self.server_close()

    def handle_error(self, request: object, client_address: object) -> None:
        """Clients hang up on a paused server."""


class Handler(BaseHTTPRequestHandler):
    server: Fake
    protocol_version = "HTTP/1.1"

    def parse_request(self) -> bool:
        self.server.ports.add(self.client_address[1])
        if self.client_address[1] in self.server.forgotten:
            self.rfile.read()
            return False
        return super().parse_request()

    def do_GET(self) -> None:
        time.sleep(self.server.check_delay)
        self.respond(503 if self.server.reply.get("reason") == "no_quorum" else self.server.check_status)

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        caller = {"authorization": self.headers["Authorization"], "port": self.client_address[1]}
        caller["round_trip_ms"] = int(self.headers["Bracket-Round-Trip-Ms"] or 0)
        self.server.requests.append(request | caller)
        time.sleep(self.server.delay)
        self.respond(self.server.status)

    def respond(self, status: int) -> None:
        self.server.running.wait()
        reply = self.server.reply
        if self.client_address[1] in self.server.cut_off and self.command in self.server.cut_off_methods:
            status = 503 if self.command == "GET" else 200
            reply = {"status": "refusal", "reason": "no_quorum", "low": 0, "high": 9}
        self.send_response(status)
        body = json.dumps(reply).encode()
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        """Keeps the test output readable."""
