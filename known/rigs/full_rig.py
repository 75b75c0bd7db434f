"""Real servers, `bracket simulate` and `bracket load` at full size, with a relay on the field's links that can be narrowed. Standard library only.

Ports: HTTP BASE..+4, field +5..+9, peers +10..+14, field relays +15..+19.
"""

import atexit
import collections
import gzip
import http.client
import json
import multiprocessing
import os
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

BINARY, BASE = sys.argv[1], int(sys.argv[2])
WORK = os.environ.get("KEEP") or tempfile.mkdtemp(prefix="case-")
os.makedirs(WORK, exist_ok=True)
FORK, children, ME = multiprocessing.get_context("fork"), [], os.getpid()


@atexit.register
def _clean():
    if os.getpid() == ME:
        for child in children:
            child.kill()
            child.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(WORK, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def finish(ok, finding):
    print(("HELD: " if ok else "FAILED: ") + finding, flush=True)
    sys.exit(0 if ok else 1)


def need(condition, what):
    if not condition:
        print("INCONCLUSIVE: " + what, flush=True)
        sys.exit(2)


def spawn(name, *argv, **more):
    with open(f"{WORK}/{name}.log", "ab") as log:
        children.append(subprocess.Popen([str(a) for a in argv], stdout=log, stderr=log, **more))
    return children[-1]


def thread(f, *args):
    (t := threading.Thread(target=f, args=args, daemon=True)).start()
    return t


def until(condition, seconds, gap=0.1):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if found := condition():
                return found
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(gap)


def generate(name, *flags):
    subprocess.run([BINARY, "generate", "--out", f"{WORK}/{name}", *map(str, flags)], check=True, capture_output=True)
    return f"{WORK}/{name}"


def _relay(pairs, shared, by_sender):
    """One first-in first-out line towards the servers, of shared[0] bytes a second (0 is no limit, and -1 a stall). Nothing is lost, and the way back is free.
    With by_sender, each server that dials has such a line of its own."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    chooser, lines, frees, heads = (
        selectors.DefaultSelector(),
        collections.defaultdict(collections.deque),
        collections.defaultdict(float),
        {},
    )
    for port, onward in pairs:
        chooser.register(socket.create_server(("127.0.0.1", port), backlog=512), selectors.EVENT_READ, ("listen", onward))

    def give(to, data):
        try:
            to.sendall(data) if data else to.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    # With BUFFER_MS, a line holds only that much, as a router would, and the rest waits in each sender's own socket.
    buffer = float(os.environ.get("BUFFER_MS", 0)) / 1000
    while os.getppid() == ME:
        full = {
            sender
            for sender, line in lines.items()
            if buffer and shared[0] and sum(len(d) for _, d, _ in line) > max(0, buffer * shared[0])
        }
        if full:
            time.sleep(0.0005)
        for key, _ in chooser.select(0.001 if any(lines.values()) else 0.05):
            kind, other = key.data
            if kind == "listen":
                near = key.fileobj.accept()[0]
                try:
                    far = socket.create_connection(("127.0.0.1", other))
                except OSError:
                    near.close()
                    continue
                for a, b, way in (near, far, "up"), (far, near, "down"):
                    a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    chooser.register(a, selectors.EVENT_READ, (way, b))
                continue
            if kind == "up" and (heads.get(other, b"")[10:] if by_sender else 0) in full:
                continue
            try:
                data = key.fileobj.recv(max(256, int(buffer * shared[0] / 8)) if buffer and shared[0] and kind == "up" else 65536)
            except OSError:
                data = b""
            if not data:
                chooser.unregister(key.fileobj)
            if kind == "down":
                shared[3] += len(data)
                give(other, data)
            else:
                shared[1] += len(data)
                head = heads[other] = (heads.get(other, b"") + data[:11])[
                    :11
                ]  # The eleventh byte of a greeting is its sender's number.
                lines[head[10:] if by_sender else 0].append((other, data, time.monotonic()))
        now, rate = time.monotonic(), shared[0]
        for sender, line in lines.items():
            if rate < 0:  # the line is stalled
                frees[sender] = now
            while line and rate >= 0:
                to, data, came = line[0]
                done = max(frees[sender], came) + len(data) / rate if rate else now
                if done > now:
                    break
                frees[sender] = done
                line.popleft()
                shared[2] += len(data)
                give(to, data)
        shared[4] = max((now - line[0][2] for line in lines.values() if line), default=0)


class Site:
    def __init__(self, name, workload, servers=3, relayed=False, flags=(), binary=BINARY, narrow_peers=(), by_sender=False):
        """With narrow_peers, the relay carries what other servers send to those, and not the field's links."""
        self.narrow_peers, self.relayed = narrow_peers, relayed
        self.name, self.workload, self.numbers, self.flags, self.binary = name, workload, range(1, servers + 1), flags, binary
        self.running, self.others, self.relay, self.fields = {}, [], None, {}
        self.link = FORK.RawArray("d", 5)  # the rate, and bytes offered, carried and sent back, and the wait
        if relayed or narrow_peers:
            pairs = [(BASE + 14 + n, BASE + 9 + n) for n in narrow_peers] or [(BASE + 14 + n, BASE + 4 + n) for n in self.numbers]
            self.relay = FORK.Process(target=_relay, args=(pairs, self.link, by_sender), daemon=True)
            self.relay.start()
        for n in self.numbers:
            self.start(n)
        need(
            until(lambda: all(self.call(n, "GET", "/readyz")[0] == 200 for n in self.numbers), 60),
            "the servers did not become ready",
        )

    def start(self, n):
        peers = ",".join(f"{k}=127.0.0.1:{BASE + (14 if k in self.narrow_peers else 9) + k}" for k in self.numbers)
        self.running[n] = spawn(
            f"{self.name}-{n}",
            self.binary,
            "server",
            "--id",
            n,
            "--peers",
            peers,
            "--peer-listen",
            f"127.0.0.1:{BASE + 9 + n}",
            "--data",
            f"{WORK}/{self.name}-{n}",
            "--inventory",
            f"{self.workload}/sensors.csv",
            "--http",
            f"127.0.0.1:{BASE + n - 1}",
            "--field",
            f"127.0.0.1:{BASE + 4 + n}",
            *self.flags,
        )

    def call(self, n, method, path, body=None, timeout=10, source="127.0.0.1"):
        link = http.client.HTTPConnection("127.0.0.1", BASE + n - 1, timeout=timeout, source_address=(source, 0))
        try:
            link.request(method, path, json.dumps(body) if isinstance(body, dict) else body)
            reply = link.getresponse()
            return reply.status, reply.read().decode()
        finally:
            link.close()

    def ask(self, n, query, deadline_ms=1000, source="127.0.0.1", **more):
        return json.loads(self.call(n, "POST", "/v1/query", dict(query=query, deadline_ms=deadline_ms, **more), 70, source)[1])

    def field(self, part=1, parts=1, processes=20):
        servers = ",".join(f"127.0.0.1:{BASE + (14 if self.relayed else 4) + n}" for n in self.numbers)
        self.fields[part] = spawn(
            f"{self.name}-field{part}",
            self.binary,
            "simulate",
            "--workload",
            self.workload,
            "--server",
            servers,
            "--start-at",
            int(self.zero * 1000),
            "--part",
            f"{part}/{parts}",
            "--processes",
            processes // parts,
            "--totals",
            f"{WORK}/{self.name}-{part}.totals",
        )

    def go(self, lead=7, load=True, parts=1, processes=20, flags=()):
        self.zero = int(time.time()) + lead
        for part in range(1, parts + 1):
            self.field(part, parts, processes)
        if load:
            self.sender = spawn(
                f"{self.name}-load",
                BINARY,
                "load",
                "--workload",
                self.workload,
                "--start-at",
                self.zero * 1000,
                "--save",
                f"{WORK}/{self.name}.saved",
                "--report",
                f"{WORK}/{self.name}.json",
                "--server",
                ",".join(f"127.0.0.1:{BASE + n - 1}" for n in self.numbers),
                *flags,
            )
            self.others.append(self.sender)
        return self

    def at(self, second):
        time.sleep(max(0, self.zero + second - time.time()))

    def now(self):
        return time.time() - self.zero

    def usage(self, n):
        try:
            f = open(f"/proc/{self.running[n].pid}/stat").read().rsplit(")", 1)[1].split()
            return (int(f[11]) + int(f[12])) / 100, int(f[21]) * 4 // 1024
        except (OSError, KeyError):
            return 0, 0

    def watch(self):
        """Notes the link, and each server's readiness, CPU and memory, each second."""
        self.notes = {}

        def ready(n):
            try:
                return "R" if self.call(n, "GET", "/readyz", timeout=0.25)[0] == 200 else "u"
            except (OSError, http.client.HTTPException):
                return "-"

        def run():
            for second in range(100000):
                self.at(second)
                if not self.running:
                    return
                self.notes[second] = list(self.link), [self.usage(n) for n in self.numbers], "".join(map(ready, self.numbers))

        thread(run)
        return self

    def close(self):
        for child in [*self.running.values(), *self.others, *self.fields.values()]:
            child.kill()
            child.wait()
        self.running = {}
        if self.relay:
            self.relay.kill()
            self.relay.join()

    def results(self):
        """Ends the run. Gives a count of outcomes for each second in which queries were sent, and the product's own report."""
        need(
            until(lambda: os.path.exists(f"{WORK}/{self.name}.saved") or self.sender.poll() is not None, 600),
            "the sender did not end",
        )
        self.others = []
        self.close()
        self.sender.wait()
        self.outcomes = collections.defaultdict(collections.Counter)
        self.kinds = collections.defaultdict(collections.Counter)
        with gzip.open(f"{WORK}/{self.name}.saved") as saved:
            next(saved)
            for line in saved:
                q = json.loads(line)
                reply, second, kind = q.get("reply") or {}, int(q["sent_ns"] / 1e9), q["request"]["query"].split("(")[0]
                self.outcomes[second][reply.get("reason") or reply.get("status") or "error"] += 1
                self.kinds[second][kind] += 1
                self.kinds[second][kind + "+"] += reply.get("status") == "answer"
        self.report = json.load(open(f"{WORK}/{self.name}.json"))
        return self

    def share(self, since, before):
        rows = [self.outcomes[s] for s in range(since, before)]
        return sum(r["answer"] for r in rows) / max(1, sum(sum(r.values()) for r in rows))

    def table(self, step=5):
        for s in range(0, max(self.outcomes) + 1 - step + 1, step):
            total, kinds = (sum((of[k] for k in range(s, s + step)), collections.Counter()) for of in (self.outcomes, self.kinds))
            line = f"{s:4} {100 * self.share(s, s + step):5.1f}% " + " ".join(
                f"{k}={100 * kinds[k + '+'] // kinds[k]}" for k in sorted(kinds) if k[-1] != "+"
            )
            if s in self.notes and s + step in self.notes:
                (a, u, _), (b, v, _) = self.notes[s], self.notes[s + step]
                if self.relay:
                    line += f" | cap {self.notes[s + 1][0][0] / 1e3:.0f} offered {(b[1] - a[1]) / step / 1e3:.1f} carried {(b[2] - a[2]) / step / 1e3:.1f} back {(b[3] - a[3]) / step / 1e3:.1f} kB/s wait {b[4]:.2f}s"
                line += (
                    " | "
                    + " ".join(f"{max(0, y[0] - x[0]) / step:.1f}c/{y[1]}M" for x, y in zip(u, v))
                    + " "
                    + ",".join(sorted({self.notes[k][2] for k in range(s, s + step) if k in self.notes}))
                )
            print(line, {k: v for k, v in total.items() if k != "answer"} or "")
        print(
            {
                k: self.report.get(k)
                for k in "valid queries answers wrong late late_at_sender stale backwards dropped failed bad_refusals".split()
            },
            flush=True,
        )
