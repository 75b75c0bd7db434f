"""Servers on loopback, one station whose sensors are fed, and Prometheus with the shipped rules.

Ports from BASE: HTTP 0 to 3, the field 4 to 7, peers 8 to 11, their relays 12 to 15,
Prometheus 16, Alertmanager 17, its webhook or a broker 18, and Modbus 19.
"""

import atexit
import http.client
import http.server
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

BINARY, BASE = os.path.abspath(sys.argv[1]), int(sys.argv[2])
WORK = tempfile.mkdtemp(prefix="case-")
_children = []


def _clean():
    for child in _children:
        child.kill()
        child.wait()
    shutil.rmtree(WORK, ignore_errors=True)


atexit.register(_clean)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def spawn(name, *argv):
    with open(f"{WORK}/{name}.log", "ab") as log:
        _children.append(subprocess.Popen(argv, stdout=log, stderr=log))
    return _children[-1]


def thread(f, *args):
    threading.Thread(target=f, args=args, daemon=True).start()


def finish(ok, finding):
    print(("HELD: " if ok else "FAILED: ") + finding, flush=True)
    sys.exit(0 if ok else 1)


def need(condition, what):
    if not condition:
        print("INCONCLUSIVE: " + what, flush=True)
        sys.exit(2)
    return condition


def until(condition, seconds, gap=0.05):
    end = time.time() + seconds
    while True:
        try:
            if found := condition():
                return found
        except (OSError, http.client.HTTPException, KeyError):
            pass
        if time.time() > end:
            return None
        time.sleep(gap)


def write(name, text):
    with open(f"{WORK}/{name}", "w") as f:
        f.write(text)
    return f.name


def request(port, method, path, body=None, timeout=30):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        link.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
        reply = link.getresponse()
        return reply.status, reply.read().decode()
    finally:
        link.close()


def exactly(link, n):
    data = b""
    while len(data) < n:
        if not (more := link.recv(n - len(data))):
            raise OSError("closed")
        data += more
    return data


def meters(feeders, period_ms=100, top=1000):
    """An inventory of fed meters of load, from a map of each id to its feeder."""
    return "id,station,quantity,unit,min,max,period_ms,feeder,source,assume\n" + "".join(
        f"{name},yard,load,kW,0,{top},{period_ms},{feeder},feed://{name}?heartbeat_ms=3000,in_order\n"
        for name, feeder in feeders.items()
    )


class Site:
    """Set values[id] to a number, or to a text for a bad reading. It is fed every 30 ms.

    If it is relayed, cut_off is servers that reach no other, and cut_link is two that do not reach each other.
    A cut holds data up, or with resets closes the connections.
    """

    def __init__(self, inventory, values, servers=(1, 2, 3), relayed=False, flags=()):
        self.listed, self.running, self.values, self.relayed, self.flags = list(servers), {}, values, relayed, flags
        self.cut_off, self.cut_link, self.resets = set(), set(), False
        self.inventory = write("sensors.csv", inventory)
        for n in servers if relayed else ():
            thread(self._accept, socket.create_server(("127.0.0.1", BASE + 11 + n)), n)
        self.start(*servers)
        need(self.ready(), "the servers did not become ready")
        self.station = spawn(
            "station",
            BINARY,
            "station",
            "--station",
            "yard",
            "--feed",
            f"{WORK}/feed.sock",
            "--device-dir",
            f"{WORK}/devices",
            "--server",
            ",".join(f"127.0.0.1:{BASE + 3 + n}" for n in servers),
        )
        thread(self._feed)

    def _feed(self):
        while True:
            try:
                with socket.socket(socket.AF_UNIX) as feed:
                    feed.connect(f"{WORK}/feed.sock")
                    while True:
                        lines = [
                            {"key": key, "bad" if isinstance(v, str) else "value": v} for key, v in list(self.values.items())
                        ]
                        feed.sendall("".join(json.dumps(line) + "\n" for line in lines).encode())
                        time.sleep(0.03)
            except OSError:
                time.sleep(0.1)

    def _is_cut(self, pair):
        return pair & self.cut_off or pair == self.cut_link

    def _accept(self, listener, to):
        while True:
            thread(self._relay, listener.accept()[0], to)

    def _relay(self, link, to):
        def pump(a, b):
            try:
                while data := a.recv(1 << 16):
                    while self._is_cut(pair):
                        if self.resets:
                            raise OSError("reset")
                        time.sleep(0.01)
                    b.sendall(data)
            except OSError:
                pass
            for end in a, b:
                try:
                    end.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

        try:
            with link:
                head = exactly(link, 9)
                greeting = exactly(link, struct.unpack(">I", head[5:])[0])
                pair = {greeting[1], to}
                if self._is_cut(pair):
                    return
                with socket.create_connection(("127.0.0.1", BASE + 7 + to)) as onward:
                    for end in link, onward:
                        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    onward.sendall(head + greeting)
                    thread(pump, onward, link)
                    pump(link, onward)
        except OSError:
            pass

    def http(self, *numbers):
        return ",".join(f"127.0.0.1:{BASE + n - 1}" for n in numbers or self.listed)

    def start(self, *numbers):
        peers = ",".join(f"{k}=127.0.0.1:{BASE + (11 if self.relayed else 7) + k}" for k in self.listed)
        for n in numbers:
            self.running[n] = spawn(
                f"server-{n}",
                BINARY,
                "server",
                "--id",
                str(n),
                "--data",
                f"{WORK}/data-{n}",
                "--inventory",
                self.inventory,
                "--http",
                self.http(n),
                "--field",
                f"127.0.0.1:{BASE + 3 + n}",
                "--peer-listen",
                f"127.0.0.1:{BASE + 7 + n}",
                "--peers",
                peers,
                *self.flags,
            )

    def stop(self, *numbers, how=signal.SIGTERM):
        stopping = [self.running.pop(n) for n in numbers or list(self.running)]
        for server in stopping:
            server.send_signal(how)
        for server in stopping:
            server.wait()

    def kill(self, *numbers):
        self.stop(*numbers, how=signal.SIGKILL)

    def ready(self, *numbers, seconds=30):
        return until(
            lambda: all(request(BASE + n - 1, "GET", "/readyz", timeout=2)[0] == 200 for n in numbers or self.running), seconds
        )

    def command(self, *words, at=()):
        done = subprocess.run([BINARY, *words, "--server", self.http(*(at or self.running))], capture_output=True, text=True)
        return done.returncode, (done.stdout + done.stderr).strip()

    def do(self, *words, at=()):
        """A change that is made but not confirmed, since a server is away, will do."""
        status, said = self.command(*words, at=at)
        need(status == 0 or "Not confirmed" in said, f"`bracket {' '.join(words)}` exited with {status}: {said}")
        return said

    def get(self, path, n=None, timeout=30):
        return json.loads(request(BASE + (n or min(self.running)) - 1, "GET", path, timeout=timeout)[1])

    def question(self, name, n=None):
        return self.get("/v1/questions/" + name, n)

    def part(self, name, part="", n=None):
        return next((p for p in self.question(name, n)["parts"] if p.get("group", p.get("sensor", "")) == part), {})

    def reaches(self, name, state, part="", n=None, seconds=15):
        found = until(lambda: (p := self.part(name, part, n)).get("state") == state and p, seconds)
        return need(found, f"{name} {part} did not become {state}")

    def leader(self):
        return until(
            lambda: next((n for n in self.running if "\nbracket_leading 1" in request(BASE + n - 1, "GET", "/metrics")[1]), None),
            10,
        )


class Monitoring:
    """Prometheus as docs/monitoring.md sets it up, and an Alertmanager that sends each alert at once. pages has what a pager got."""

    def __init__(self, site):
        need(
            shutil.which("prometheus") and shutil.which("prometheus-alertmanager"),
            "prometheus and prometheus-alertmanager are needed",
        )
        pages = self.pages = []

        class Pager(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]:
                    if alert["labels"].pop("alertname") == "BracketQuestionHolds":
                        pages.append((time.time(), alert["status"], alert["labels"]))
                self.send_response(200)
                self.end_headers()

            def log_message(self, *_):
                pass

        thread(http.server.ThreadingHTTPServer(("127.0.0.1", BASE + 18), Pager).serve_forever)
        routes = dict(
            route=dict(receiver="pager", group_by=["..."], group_wait="0s", group_interval="1s", repeat_interval="4h"),
            receivers=[dict(name="pager", webhook_configs=[dict(url=f"http://127.0.0.1:{BASE + 18}/", send_resolved=True)])],
        )
        spawn(
            "alertmanager",
            "prometheus-alertmanager",
            "--config.file",
            write("alertmanager.yml", json.dumps(routes)),
            "--storage.path",
            f"{WORK}/alerts",
            "--web.listen-address",
            f"127.0.0.1:{BASE + 17}",
            "--cluster.listen-address=",
        )
        self.config = write(
            "prometheus.yml",
            json.dumps(
                {
                    "global": dict(scrape_interval="5s", evaluation_interval="5s"),
                    "rule_files": [os.path.abspath("packaging/alerts.yml")],
                    "alerting": dict(alertmanagers=[dict(static_configs=[dict(targets=[f"127.0.0.1:{BASE + 17}"])])]),
                    "scrape_configs": [
                        dict(job_name="bracket", static_configs=[dict(targets=site.http().split(","), labels=dict(site="north"))])
                    ],
                }
            ),
        )
        self.start()

    def start(self):
        self.prometheus = spawn(
            "prometheus",
            "prometheus",
            "--config.file",
            self.config,
            "--storage.tsdb.path",
            f"{WORK}/tsdb",
            "--web.listen-address",
            f"127.0.0.1:{BASE + 16}",
        )
        need(until(lambda: self.query("bracket_ready == 1"), 40, 0.3), "Prometheus scraped no server")

    def query(self, text):
        status, body = request(BASE + 16, "GET", "/api/v1/query?" + urllib.parse.urlencode(dict(query=text)))
        return json.loads(body)["data"]["result"] if status == 200 else []

    def groups(self):
        return json.loads(request(BASE + 16, "GET", "/api/v1/rules")[1])["data"]["groups"]

    def pages_of(self, question, status="firing"):
        return [labels for _, s, labels in self.pages if s == status and labels["question"] == question]


def registers(first, count=8):
    """Reads the publisher's unit 1."""
    with socket.create_connection(("127.0.0.1", BASE + 19), timeout=2) as link:
        link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 3, first, count))
        return exactly(link, struct.unpack(">HHHB", exactly(link, 7))[2] - 1)[2:]


def point(first):
    low, high, state, cause, age, _ = struct.unpack(">ffHHHH", registers(first))
    return dict(low=low, high=high, state=("unknown", "answered", "no", "pending", "holds")[state], cause=cause, age=age)
