"""One server on loopback, a station whose sensors are fed, a publisher, and Prometheus with the shipped rules.

Ports from BASE: HTTP 0, the field 1, the peer address 2, Modbus 3, a broker 4, the proxy 5,
Prometheus 6, Alertmanager 7, its webhook 8, and mocks from 9 on.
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
import tarfile
import tempfile
import threading
import time

BINARY, BASE = os.path.abspath(sys.argv[1]), int(sys.argv[2])
HTTP, FIELD, PEER, MODBUS, BROKER, PROXY, PROMETHEUS, ALERTMANAGER, WEBHOOK, MOCK = range(BASE, BASE + 10)
WORK = tempfile.mkdtemp(prefix="case-")
os.environ["PATH"] += ":/usr/sbin"
_children = []


def _clean():
    for child in _children:
        child.kill()
        child.wait()
    shutil.rmtree(WORK, ignore_errors=True)


atexit.register(_clean)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def at(port):
    return f"127.0.0.1:{port}"


def spawn(name, *argv, **more):
    with open(f"{WORK}/{name}.log", "ab") as log:
        _children.append(subprocess.Popen(argv, stdout=log, stderr=log, **more))
    return _children[-1]


def log_of(name):
    return open(f"{WORK}/{name}.log").read()


def thread(f, *args):
    threading.Thread(target=f, args=args, daemon=True).start()


def finish(ok, finding):
    print(("HELD: " if ok else "FAILED: ") + finding, flush=True)
    sys.exit(0 if ok else 1)


def need(condition, what):
    if not condition:
        print("INCONCLUSIVE: " + " ".join(what.split()), flush=True)
        sys.exit(2)
    return condition


def installed(*programs):
    need(all(map(shutil.which, programs)), "this case needs " + " and ".join(programs))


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


def write(name, content):
    with open(f"{WORK}/{name}", "wb") as f:
        f.write(content if isinstance(content, bytes) else content.encode())
    return f.name


def request(port, method, path, body=None, headers={}):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    try:
        link.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers)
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


def meters(labels, *rows):
    """An inventory of fed meters of load. Each row has an id, and then the cells of those labels."""
    return f"id,{labels},station,quantity,unit,min,max,period_ms,assume,source\n" + "".join(
        f"{row},yard,load,kW,0,1000,100,in_order,feed://{row.split(',')[0]}?heartbeat_ms=3000\n" for row in rows
    )


class Site:
    """Set values[id] to a number, or to a text for a bad reading. They are fed every 50 ms."""

    def __init__(self, inventory, values=None, flags=(), stations="yard"):
        self.values, self.flags, self.inventory = values, flags, write("sensors.csv", inventory)
        self.start()
        if values is not None:
            self.station = spawn(
                "station",
                BINARY,
                "station",
                "--station",
                stations,
                "--feed",
                f"{WORK}/feed.sock",
                "--device-dir",
                f"{WORK}/devices",
                "--server",
                at(FIELD),
                *flags,
            )
            thread(self._feed)

    def start(self):
        self.server = spawn(
            "server",
            BINARY,
            "server",
            "--data",
            f"{WORK}/data",
            "--inventory",
            self.inventory,
            "--http",
            at(HTTP),
            "--field",
            at(FIELD),
            "--peers",
            "1=" + at(PEER),
            *self.flags,
        )
        need(until(lambda: request(HTTP, "GET", "/readyz")[0] == 200, 30), "the server did not start: " + log_of("server")[-300:])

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
                        time.sleep(0.05)
            except OSError:
                time.sleep(0.1)

    def command(self, *words):
        done = subprocess.run([BINARY, *words, "--server", at(HTTP)], capture_output=True, text=True)
        return done.returncode, (done.stdout + done.stderr).strip()

    def do(self, *words):
        status, said = self.command(*words)
        need(status == 0, f"`bracket {' '.join(words)}` exited with {status}: {said}")
        return said

    def get(self, path):
        return json.loads(request(HTTP, "GET", path)[1])

    def state(self, name, part=""):
        parts = self.get("/v1/questions/" + name).get("parts") or []
        return next((p["state"] for p in parts if p.get("group", p.get("sensor", "")) == part), None)

    def reaches(self, name, state, part="", seconds=15):
        need(until(lambda: self.state(name, part) == state, seconds), f"{name} {part} did not become {state}")

    def numbers(self):
        return {f"{g['label']}={g['value']}": g["numbers"] for g in self.get("/v1/groups")["groups"]}


def publish(points, *flags):
    """Starts a publisher, by default for Modbus."""
    return spawn(
        "publish",
        BINARY,
        "publish",
        "--points",
        write("points.csv", points),
        "--server",
        at(HTTP),
        "--device-dir",
        f"{WORK}/devices",
        *(flags or ("--modbus", at(MODBUS))),
    )


def master():
    return socket.create_connection(("127.0.0.1", MODBUS), timeout=2)


def modbus_reply(link):
    number, _, length, unit = struct.unpack(">HHHB", exactly(link, 7))
    return number, unit, exactly(link, length - 1)


def point(first, unit=1, link=None):
    """Reads one published point, on a connection of its own unless it is given one."""
    if not link:
        with master() as link:
            return point(first, unit, link)
    link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, unit, 3, first, 8))
    if (body := modbus_reply(link)[2])[0] & 0x80:
        return dict(state=f"exception {body[1]}")
    low, high, state, cause, age, _ = struct.unpack(">ffHHHH", body[2:])
    return dict(low=low, high=high, state=("unknown", "answered", "no", "pending", "holds")[state], cause=cause, age_ms=100 * age)


def monitoring(target_labels={}, inhibit_rules=()):
    """Prometheus as docs/monitoring.md sets it up, and an Alertmanager that sends each alert at once.

    Returns a list that grows by each firing alert that is sent.
    """
    installed("prometheus", "prometheus-alertmanager")
    sent = []

    class Pager(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            sent.extend(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"])
            self.send_response(200)
            self.end_headers()

        def log_message(self, *_):
            pass

    thread(http.server.ThreadingHTTPServer(("127.0.0.1", WEBHOOK), Pager).serve_forever)
    routes = dict(
        route=dict(receiver="pager", group_by=["..."], group_wait="1s", group_interval="2s"),
        inhibit_rules=list(inhibit_rules),
        receivers=[dict(name="pager", webhook_configs=[dict(url=f"http://{at(WEBHOOK)}/", send_resolved=False)])],
    )
    spawn(
        "alertmanager",
        "prometheus-alertmanager",
        "--config.file",
        write("alertmanager.yml", json.dumps(routes)),
        "--storage.path",
        f"{WORK}/alerts",
        "--web.listen-address",
        at(ALERTMANAGER),
        "--cluster.listen-address=",
    )
    config = {
        "global": dict(scrape_interval="5s", evaluation_interval="5s"),
        "rule_files": [os.path.abspath("packaging/alerts.yml")],
        "alerting": dict(alertmanagers=[dict(static_configs=[dict(targets=[at(ALERTMANAGER)])])]),
        "scrape_configs": [
            dict(
                job_name="bracket",
                static_configs=[dict(targets=[at(HTTP)], labels=dict(site="north", **target_labels))],
                honor_labels="honor_labels: true" in open("docs/monitoring.md").read(),
            )
        ],
    }
    spawn(
        "prometheus",
        "prometheus",
        "--config.file",
        write("prometheus.yml", json.dumps(config)),
        "--storage.tsdb.path",
        f"{WORK}/tsdb",
        "--web.listen-address",
        at(PROMETHEUS),
    )
    return sent


def alerts_of(sent, question):
    return [a for a in sent if a["labels"].get("question") == question]


def manual():
    """The text of every page of the manual."""
    pages = ["README.md"] + [
        os.path.join(folder, name) for folder, _, names in os.walk("docs") for name in names if name.endswith(".md")
    ]
    return "\n".join(open(page).read() for page in pages if "known-issues" not in page)


def release(python=None):
    """Runs `make release`, and returns its status, its output and its folder. By default it takes a Python that can build a wheel."""
    installed("make", "go", "umoci")
    able = (
        p
        for p in (sys.executable, "/usr/bin/python3")
        if subprocess.run([p, "-c", "import setuptools, wheel"], capture_output=True).returncode == 0
    )
    done = subprocess.run(
        ["make", "release", "VERSION=1.4.0", "ARCH=amd64", f"OUT={WORK}/dist", f"PYTHON={python or next(able, sys.executable)}"],
        capture_output=True,
        text=True,
    )
    return done.returncode, done.stdout + done.stderr, f"{WORK}/dist/bracket-1.4.0-amd64"


def image():
    """Builds a release, and returns the image's entry in its index, and a function that opens one of its blobs."""
    status, said, folder = release()
    need(status == 0, "make release failed: " + said[-300:])
    archive = tarfile.open(folder + "/bracket-1.4.0-amd64.oci.tar")
    return json.load(archive.extractfile("index.json"))["manifests"][0], lambda entry: archive.extractfile(
        "blobs/" + entry["digest"].replace(":", "/")
    )
