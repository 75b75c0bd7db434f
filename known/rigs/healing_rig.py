"""A divided site on loopback, with one Modbus meter whose values the case sets. Standard library only.

Server N is at 127.0.0.(10+N): BASE for HTTP, BASE+1 for the field, BASE+2 for its peers. Relays use BASE+3, and the meter BASE+4.
Station sK has two sensors, sKa and sKb, and a partition of its own. Of five servers, partition 1 is on 1, 2 and 3.
"""

import atexit
import http.client
import json
import os
import resource
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

BINARY, BASE = os.path.abspath(sys.argv[1]), int(sys.argv[2])
WORK = tempfile.mkdtemp(prefix="case-")
_children = []


def stop_all():
    while _children:
        child = _children.pop()
        child.kill()
        child.wait()


atexit.register(lambda: (stop_all(), shutil.rmtree(WORK, ignore_errors=True)))
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def finish(ok, finding):
    print(("HELD: " if ok else "FAILED: ") + " ".join(finding.split()), flush=True)
    sys.exit(0 if ok else 1)


def need(condition, what):
    if not condition:
        print("INCONCLUSIVE: " + " ".join(what.split()), flush=True)
        sys.exit(2)
    return condition


def thread(f, *args):
    t = threading.Thread(target=f, args=args, daemon=True)
    t.start()
    return t


def until(condition, seconds, gap=0.2):
    end = time.time() + seconds
    while True:
        try:
            if found := condition():
                return found
        except (OSError, http.client.HTTPException):
            pass
        if time.time() > end:
            return None
        time.sleep(gap)


def answered(r):
    return r.get("status") == "answer"


def show(r):
    return str(r["error"]) if "error" in r else f"{r.get('reason') or r['status']} [{r['low']:g}, {r['high']:g}]"


def _serve(listener, one):
    def accept():
        while True:
            try:
                link = listener.accept()[0]
            except OSError:
                return
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            thread(one, link)

    thread(accept)
    return listener


class Meter:
    """Each unit has the registers 0 and 1, which give 100 unless `values` has (unit, register). A unit in `mute` gives no reply."""

    def __init__(self, host):
        self.values, self.mute, self.reads, self.host = {}, set(), [], host
        self.listener = _serve(socket.create_server((host, BASE + 4)), self._one)

    def _one(self, link):
        with link, link.makefile("rb") as reader:
            try:
                while len(head := reader.read(7)) == 7:
                    number, _, length, unit = struct.unpack(">HHHB", head)
                    function, first, count = struct.unpack(">BHH", reader.read(length - 1)[:5])
                    if unit in self.mute:
                        continue
                    if function != 3 or first + count > 8:
                        body = bytes([function | 0x80, 2])
                    else:
                        words = [
                            v() if callable(v := self.values.get((unit, a), 100)) else v for a in range(first, first + count)
                        ]
                        self.reads.append((time.time(), unit, first, words))
                        body = struct.pack(f">BB{count}H", function, 2 * count, *words)
                    link.sendall(struct.pack(">HHHB", number, 0, len(body) + 1, unit) + body)
            except (OSError, struct.error):
                pass


class Relay:
    """Passes a connection on. While `cut` is set, nothing gets through."""

    def __init__(self, host, to):
        self.cut, self.to = False, to
        self.listener = _serve(socket.create_server((host, BASE + 3)), self._one)

    def _one(self, near):
        try:
            far = socket.create_connection(self.to)
        except OSError:
            return near.close()
        far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        thread(self._pass, far, near)
        self._pass(near, far)

    def _pass(self, a, b):
        try:
            while data := a.recv(65536):
                while self.cut:
                    time.sleep(0.01)
                b.sendall(data)
        except OSError:
            pass
        for link in a, b:
            try:
                link.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


_sites = 0


class Site:
    """Each site has addresses of its own, so a control can run beside its case. `relayed` lists the pairs of servers whose link can be cut."""

    def __init__(self, servers=5, stations=2, relayed=(), centres=None, rows=None, flags=("--partition-size", "2")):
        global _sites
        self.net, _sites = f"127.{_sites}", _sites + 1
        self.dir, self.listed, self.centres, self.flags = tempfile.mkdtemp(dir=WORK), list(range(1, servers + 1)), centres, flags
        self.stations, self.running, self.meter = stations, {}, Meter(f"{self.net}.0.9")
        self.relays = {
            (a, b): Relay(f"{self.net}.{a}.{b}", (self.host(b), BASE + 2)) for pair in relayed for a, b in (pair, pair[::-1])
        }
        self.file = self.write("sensors.csv", rows(self) if rows else self.rows())

    def source(self, unit, register):
        return f"modbus://{self.meter.host}:{BASE + 4}/holding/{register}?type=uint16&unit={unit}"

    def rows(self, stations=None, more="", cells=lambda k, x: ""):
        lines = [
            f"s{k}{x},s{k},load,kW,0,1000,500,{self.source(k, i)},sole_master reports_loss{cells(k, x)}\n"
            for k in range(1, (stations or self.stations) + 1)
            for i, x in enumerate("ab")
        ]
        return f"id,station,quantity,unit,min,max,period_ms,source,assume{more}\n" + "".join(lines)

    def write(self, name, text):
        with open(f"{self.dir}/{name}", "w") as f:
            f.write(text)
        return f.name

    def host(self, n):
        return f"{self.net}.0.{10 + n}"

    def spawn(self, name, *argv, **more):
        # The log goes through a pipe, so that a full disk does not lose it.
        _children.append(child := subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **more))
        log = open(f"{self.dir}/{name}.log", "ab", buffering=0)
        thread(lambda: [log.write(line) for line in child.stdout])
        self.running[name] = child

    def log(self, name):
        return open(f"{self.dir}/{name}.log").read()

    def start(self, *numbers, **more):
        for n in numbers:
            peers = ",".join(
                f"{k}={self.net}.{n}.{k}:{BASE + 3}" if (n, k) in self.relays else f"{k}={self.host(k)}:{BASE + 2}"
                for k in self.listed
            )
            self.spawn(
                n,
                BINARY,
                "server",
                "--id",
                str(n),
                "--data",
                f"{self.dir}/data-{n}",
                "--inventory",
                self.file,
                "--peers",
                peers,
                "--http",
                f"{self.host(n)}:{BASE}",
                "--field",
                f"{self.host(n)}:{BASE + 1}",
                "--stop-notice",
                "0s",
                *self.flags,
                *(("--centre", self.centres[n - 1]) if self.centres else ()),
                **more,
            )

    def field(self, name="field", stations=None, servers=None, flags=(), **more):
        self.spawn(
            name,
            BINARY,
            "station",
            "--server",
            ",".join(f"{self.host(n)}:{BASE + 1}" for n in servers or self.listed),
            "--station",
            stations or ",".join(f"s{k}" for k in range(1, self.stations + 1)),
            "--device-dir",
            f"{self.dir}/devices-{name}",
            *flags,
            **more,
        )

    def open(self, **field):
        self.start(*self.listed)
        self.field(**field)
        need(
            until(lambda: all(self.ready(n) and answered(self.ask(n)) for n in self.listed), 40),
            "the site did not start: " + self.log(1)[-400:],
        )
        return self

    def close(self):
        self.kill(*self.running)

    def kill(self, *names, how=signal.SIGKILL):
        for child in (ended := [self.running.pop(name) for name in names]):
            child.send_signal(how)
        for child in ended:
            child.wait()

    def signal(self, how, *names):
        for name in names:
            self.running[name].send_signal(how)

    def fill(self, n, full=True):
        """No file of that server can grow."""
        resource.prlimit(
            self.running[n].pid, resource.RLIMIT_FSIZE, (0 if full else resource.RLIM_INFINITY, resource.RLIM_INFINITY)
        )

    def cut(self, a, b, cut=True):
        self.relays[a, b].cut = self.relays[b, a].cut = cut

    def call(self, n, method, path, body=None, timeout=10):
        link = http.client.HTTPConnection(self.host(n), BASE, timeout=timeout)
        try:
            link.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            reply = link.getresponse()
            return reply.status, reply.read().decode()
        finally:
            link.close()

    def ready(self, n):
        return self.call(n, "GET", "/readyz", timeout=2)[0] == 200

    def status(self, n):
        return json.loads(self.call(n, "GET", "/v1/status")[1])

    def ask(self, n, query="sum(load)", accuracy=50, deadline_ms=1500, **more):
        body = dict(query=query, deadline_ms=deadline_ms, **more, **({} if accuracy is None else dict(accuracy=accuracy)))
        return json.loads(self.call(n, "POST", "/v1/query", body, timeout=deadline_ms / 1000 + 2)[1])

    def run(self, *words, at=None):
        servers = ",".join(f"{self.host(n)}:{BASE}" for n in at or [n for n in self.listed if n in self.running])
        done = subprocess.run(
            [BINARY, *words],
            capture_output=True,
            text=True,
            cwd=self.dir,
            env=dict(os.environ, HOME=self.dir, BRACKET_SERVER=servers),
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def do(self, *words, **more):
        status, said = self.run(*words, **more)
        need(status == 0, f"`bracket {' '.join(words)}` exited with {status}: {said}")
        return said
