"""Sites with credentials, fed meters, relays between servers, a mock provider, serial lines, Prometheus and faked clocks. Standard library only.

Ports: server n (1 to 3) has HTTP on BASE+n-1, the field on BASE+2+n and its peers on BASE+5+n. BASE+9 is the provider,
BASE+10 a device, BASE+11 to BASE+16 the relays between servers, and BASE+17 to BASE+19 for other mocks.
"""

import atexit
import base64
import contextlib
import hashlib
import http.client
import http.server
import json
import os
import random
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

BINARY, BASE = os.path.abspath(sys.argv[1]), int(sys.argv[2])
OLD = os.environ.get("OLD_BRACKET")
WORK = tempfile.mkdtemp(prefix="case-")
PROVIDER, DEVICE = BASE + 9, BASE + 10
for _name in list(os.environ):
    if _name.startswith(("BRACKET_", "XDG_")):
        del os.environ[_name]
_children = []


def _clean():
    for child in _children:
        child.kill()
        child.wait()
    shutil.rmtree(WORK, ignore_errors=True)


atexit.register(_clean)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def thread(f, *args):
    started = threading.Thread(target=f, args=args, daemon=True)
    started.start()
    return started


def finish(ok, finding):
    print(("HELD: " if ok else "FAILED: ") + " ".join(finding.split()), flush=True)
    sys.exit(0 if ok else 1)


def need(condition, what):
    if not condition:
        print("INCONCLUSIVE: " + " ".join(what.split()), flush=True)
        sys.exit(2)
    return condition


def until(test, seconds=20, gap=0.05):
    end = time.time() + seconds
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if found := test():
                return found
        if time.time() > end:
            return None
        time.sleep(gap)


def address(port):
    return f"127.0.0.1:{port}"


def answered(reply):
    return isinstance(reply, dict) and reply.get("status") == "answer"


def exchange(link, method, path, body=None, token=None):
    """Returns the status and the body, decoded if it is JSON."""
    link.request(
        method,
        path,
        json.dumps(body).encode() if isinstance(body, dict) else body,
        {"Authorization": "Bearer " + token} if token else {},
    )
    response = link.getresponse()
    text = response.read().decode(errors="replace")
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, text


def fed(feeders, period_ms=100):
    """An inventory of fed meters of load, from a map of each id to its feeder."""
    return "id,station,quantity,unit,min,max,period_ms,feeder,source,assume\n" + "".join(
        f"{name},yard,load,kW,0,1000,{period_ms},{feeder},feed://{name}?heartbeat_ms=3000,in_order\n"
        for name, feeder in feeders.items()
    )


class Relay:
    """Passes TCP from one port to another. While cut is set, connections are closed. hold_forth and hold_back hold one direction up."""

    def __init__(self, port, target):
        self.target, self.cut, self.hold_forth, self.hold_back, self.delay = target, False, False, False, 0
        thread(self._accept, socket.create_server(("127.0.0.1", port)))

    def _accept(self, listener):
        while True:
            thread(self._serve, listener.accept()[0])

    def _serve(self, near):
        with contextlib.suppress(OSError), near:
            if not self.cut:
                with socket.create_connection(("127.0.0.1", self.target)) as far:
                    for link in near, far:
                        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    thread(self._pass, far, near, lambda: self.hold_back)
                    self._pass(near, far, lambda: self.hold_forth)

    def _pass(self, source, sink, held):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.cut:
                while held():
                    time.sleep(0.005)
                time.sleep(self.delay)
                sink.sendall(data)
        for link in source, sink:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)


_relays = {}


class Site:
    """values[id] is what a fed meter reads, or a text for a bad reading. With relayed, each server dials each other through a relay."""

    def __init__(
        self, name, size=3, inventory=None, values=None, flags=(), relayed=False, fields=("yard=yard",), binary=BINARY, wrap=()
    ):
        self.dir, self.listed, self.flags, self.values = f"{WORK}/{name}", list(range(1, size + 1)), list(flags), values
        self.running, self.stations, self.relayed, self.binary = {}, {}, relayed, binary
        os.makedirs(self.dir)
        pairs = [(a, b) for a in (1, 2, 3) for b in (1, 2, 3) if a != b]
        self._ports = {pair: BASE + 11 + i for i, pair in enumerate(pairs)}
        for pair, port in self._ports.items() if relayed and not _relays else ():
            _relays[pair] = Relay(port, BASE + 5 + pair[1])
        self.relays = _relays
        self.cut()
        words = [w for n in (1, 2, 3) for w in ("--server", f"server-{n}=127.0.0.1")] + [
            w for f in fields for w in ("--field", f)
        ]
        self.local("credentials", "init", f"{self.dir}/site", *words)
        self.admin, self.ca = open(f"{self.dir}/site/admin/token").read().strip(), f"{self.dir}/site/admin/ca.pem"
        self.tls = ssl.create_default_context(cafile=self.ca)
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.found(wrap)
        if inventory:
            self.do("inventory", "apply", self.write("sensors.csv", inventory))
        if values is not None:
            self.station()
            thread(self._feed)
            need(until(lambda: answered(self.ask("sum(load)", 100)), 30), "no first answer: " + self.log("yard")[-400:])

    def found(self, wrap=()):
        self.local("found", "--data", self.disk(1))
        self.start(wrap=wrap)
        need(self.ready(), "the servers did not start: " + self.log("server-1")[-400:])

    def _feed(self):
        while self.values is not None:
            with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as feed:
                feed.connect(f"{self.dir}/yard.sock")
                while (values := self.values) is not None:
                    lines = [{"key": key, "bad" if isinstance(v, str) else "value": v} for key, v in list(values.items())]
                    feed.sendall("".join(json.dumps(line) + "\n" for line in lines).encode())
                    time.sleep(0.04)
            time.sleep(0.1)

    def local(self, *words):
        done = subprocess.run([self.binary, *words], capture_output=True, text=True, cwd=self.dir)
        need(done.returncode == 0, f"`bracket {' '.join(words)}` failed: {done.stderr}")

    def write(self, name, text):
        with open(f"{self.dir}/{name}", "w") as f:
            f.write(text)
        return f.name

    def disk(self, n):
        return f"{self.dir}/data-{n}"

    def log(self, name):
        return open(f"{self.dir}/{name}.log", errors="replace").read()

    def env(self, token=None, at=None):
        servers = ",".join(address(BASE + n - 1) for n in at or self.listed)
        return os.environ | dict(HOME=self.dir, BRACKET_CA=self.ca, BRACKET_TOKEN=token or self.admin, BRACKET_SERVER=servers)

    def spawn(self, name, *argv):
        with open(f"{self.dir}/{name}.log", "ab") as log:
            _children.append(subprocess.Popen(argv, stdout=log, stderr=log, cwd=self.dir, env=self.env()))
        return _children[-1]

    def start(self, *numbers, wrap=(), binary=None):
        for n in numbers or self.listed:
            peers = ",".join(
                f"{m}={address(self._ports[n, m] if self.relayed and m != n else BASE + 5 + m)}" for m in self.listed
            )
            self.running[n] = self.spawn(
                f"server-{n}",
                *wrap,
                binary or self.binary,
                "server",
                "--id",
                str(n),
                "--data",
                self.disk(n),
                "--http",
                address(BASE + n - 1),
                "--field",
                address(BASE + 2 + n),
                "--peers",
                peers,
                "--peer-listen",
                address(BASE + 5 + n),
                "--stop-notice",
                "0s",
                "--credentials",
                f"{self.dir}/site/server-{n}",
                *self.flags,
            )

    def station(self, name="yard", ports=None, wrap=()):
        servers = ",".join(map(address, ports or [BASE + 2 + n for n in self.listed]))
        self.stations[name] = self.spawn(
            name,
            *wrap,
            self.binary,
            "station",
            "--server",
            servers,
            "--credentials",
            f"{self.dir}/site/{name}",
            "--device-dir",
            f"{self.dir}/devices-{name}",
            "--feed",
            f"{self.dir}/{name}.sock",
        )

    def stop(self, *which, how=signal.SIGKILL):
        """Takes servers' numbers and field processes' names. With none it stops every server."""
        stopping = [self.running.pop(n, None) or self.stations.pop(n) for n in which or list(self.running)]
        for process in stopping:
            process.send_signal(how)
        for process in stopping:
            process.wait()

    def close(self):
        self.values = None
        self.stop(*self.running, *self.stations)

    def cut(self, *pairs):
        """Takes the links between those pairs of servers down, and brings the others up."""
        for pair, relay in _relays.items():
            relay.cut = set(pair) in map(set, pairs)

    def link(self, n, timeout=40):
        return http.client.HTTPSConnection("127.0.0.1", BASE + n - 1, timeout=timeout, context=self.tls)

    def call(self, n, method, path, body=None, token=..., timeout=40):
        with contextlib.closing(self.link(n, timeout)) as link:
            return exchange(link, method, path, body, self.admin if token is ... else token)

    def get(self, path, n=None):
        status, body = self.call(n or min(self.running), "GET", path)
        return body if status == 200 else None

    def ask(self, query, accuracy=None, n=None, token=..., deadline_ms=1000):
        body = dict(query=query, deadline_ms=deadline_ms) | ({} if accuracy is None else dict(accuracy=accuracy))
        return self.call(n or min(self.running), "POST", "/v1/query", body, token)[1]

    def ready(self, *numbers, seconds=40):
        return until(lambda: all(self.call(n, "GET", "/readyz", timeout=2)[0] == 200 for n in numbers or self.running), seconds)

    def leader(self):
        found = until(
            lambda: next((n for n in self.running if "\nbracket_leading 1" in (self.get("/metrics", n) or "")), None), 15
        )
        return need(found, "there is no leader")

    def run(self, *words, token=None, at=None, binary=None):
        """Gives the exit status and the output."""
        done = subprocess.run(
            [binary or self.binary, *words], capture_output=True, text=True, cwd=self.dir, env=self.env(token, at)
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def do(self, *words, **more):
        """A change that is made but not confirmed, since a server is away, will do."""
        status, said = self.run(*words, **more)
        need(status == 0 or "Not confirmed" in said, f"`bracket {' '.join(words)}` exited with {status}: {said}")
        return said

    def part(self, question, part="", n=None):
        parts = (self.get("/v1/questions/" + question, n) or {}).get("parts", ())
        return next((p for p in parts if p.get("group", p.get("sensor", "")) == part), {})

    def reaches(self, question, state, part="", n=None, seconds=15):
        found = until(lambda: (p := self.part(question, part, n)).get("state") == state and p, seconds)
        return need(found, f"{question} {part} did not become {state}")

    def trail(self, n=None):
        return json.loads(self.do("audit", "--json", at=n and (n,)).splitlines()[0])["entries"]


class Prometheus:
    """Scrapes a site as docs/monitoring.md says, with the shipped rules. It takes BASE+17."""

    def __init__(self, site, rules="packaging/alerts.yml"):
        need(shutil.which("prometheus"), "prometheus is needed")
        self.site, self.process = site, None
        self.load(rules)

    def load(self, rules):
        """Restarts it with those rules, and keeps its data."""
        site = self.site
        if self.process:
            self.process.terminate()
            self.process.wait()
        job = dict(
            job_name="bracket",
            scheme="https",
            tls_config=dict(ca_file=site.ca),
            authorization=dict(credentials=site.admin),
            static_configs=[dict(targets=[address(BASE + n - 1) for n in site.listed])],
        )
        config = {
            "global": dict(scrape_interval="5s", evaluation_interval="5s"),
            "rule_files": [os.path.abspath(rules)],
            "scrape_configs": [job],
        }
        self.process = site.spawn(
            "prometheus",
            "prometheus",
            "--config.file",
            site.write("prometheus.yml", json.dumps(config)),
            "--storage.tsdb.path",
            f"{site.dir}/tsdb",
            "--web.listen-address",
            address(BASE + 17),
        )
        need(until(lambda: self.query("bracket_ready == 1"), 40, 0.3), "Prometheus scraped no server")

    def query(self, text):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", BASE + 17, timeout=10)) as link:
            status, body = exchange(link, "GET", "/api/v1/query?" + urllib.parse.urlencode(dict(query=text)))
        return body["data"]["result"] if status == 200 else []

    def firing(self, alert="BracketQuestionHolds"):
        return sorted({r["metric"]["question"] for r in self.query(f'ALERTS{{alertname="{alert}",alertstate="firing"}}')})


class SerialLines:
    """Three serial servers, on BASE+10, BASE+18 and BASE+19. Each gives every reply to every open connection, as such devices do when
    they allow several. Each has one unit, whose register n reads n. The inventory puts 18 of those at the station quarry."""

    def __init__(self):
        lines = {DEVICE: 0.09, BASE + 18: 0.11, BASE + 19: 0.13}
        for port, takes_s in lines.items():
            thread(self._accept, socket.create_server(("127.0.0.1", port)), takes_s)
        self.inventory = "id,station,quantity,min,max,source,assume\n" + "".join(
            f"m{port}-{n},quarry,load,0,1000,modbus://{address(port)}/holding/{n}?type=uint16&framing=rtu,sole_master reports_loss\n"
            for port in lines
            for n in range(100, 700, 100)
        )

    @staticmethod
    def _crc(data):
        value = 0xFFFF
        for byte in data:
            value ^= byte
            for _ in range(8):
                value = value >> 1 ^ 0xA001 * (value & 1)
        return struct.pack("<H", value)

    def _accept(self, listener, takes_s):
        links, line = [], threading.Lock()
        while True:
            thread(self._serve, listener.accept()[0], links, line, takes_s)

    def _serve(self, link, links, line, takes_s):
        links.append(link)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), link.makefile("rb") as reader:
            while len(request := reader.read(8)) == 8:
                unit, function, first, count = struct.unpack(">BBHH", request[:6])
                with line:
                    time.sleep(takes_s)
                    reply = struct.pack(f">BBB{count}H", unit, function, 2 * count, *range(first, first + count))
                    for each in list(links):
                        with contextlib.suppress(OSError):
                            each.sendall(reply + self._crc(reply))
        links.remove(link)

    @staticmethod
    def judge(site, seconds):
        """Asks for that long. Returns the wrong answers, and how many sensors got no answer in the last 2 s."""
        wrong, lately, end = {}, set(), time.time() + seconds
        while (left := end - time.time()) > 0:
            for group in site.ask("sum(load) by (id)", 0, deadline_ms=200).get("groups", ()):
                if not group["low"] <= (truth := int(group["value"].split("-")[1])) <= group["high"]:
                    wrong[group["value"]] = f"{truth} as {group['low']:g}"
                elif answered(group) and left < 2:
                    lately.add(group["value"])
            time.sleep(0.05)
        return list(wrong.values()), 18 - len(lately)


class Clock:
    """A process that is started under wrap has a wall clock that is ahead_s ahead, and clocks that can stand still. It needs qemu-x86_64 and cc."""

    SHIM = """#define _GNU_SOURCE
    #include <dlfcn.h>
    #include <fcntl.h>
    #include <stdlib.h>
    #include <sys/mman.h>
    #include <time.h>
    int clock_gettime(clockid_t id, struct timespec *t) {
        static int (*real)(clockid_t, struct timespec *);
        static volatile long long *lost;
        if (!real) {
            lost = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LOST_TIME"), O_RDONLY), 0);
            real = dlsym(RTLD_NEXT, "clock_gettime");
        }
        long long before;
        do {
            before = *lost;
            if (real(id, t)) return -1;
        } while (before != *lost);
        if (id != CLOCK_PROCESS_CPUTIME_ID && id != CLOCK_THREAD_CPUTIME_ID) t->tv_sec += (id == CLOCK_REALTIME) * %d - before;
        return 0;
    }"""

    def __init__(self, ahead_s=0):
        need(shutil.which("qemu-x86_64") and shutil.which("cc"), "qemu-x86_64 and cc are needed")
        folder = tempfile.mkdtemp(dir=WORK)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/clock.so", "-ldl"],
            input=self.SHIM % ahead_s,
            text=True,
            check=True,
        )
        self._lost_s, self._file = 0, open(f"{folder}/lost", "wb", buffering=0)
        self._file.write(bytes(8))
        self.wrap = "env", f"LD_PRELOAD={folder}/clock.so", f"LOST_TIME={self._file.name}", "qemu-x86_64", "-U", "LD_PRELOAD"

    def pause(self, process, seconds, clock_stops):
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        time.sleep(seconds)
        self._lost_s += seconds * clock_stops
        os.pwrite(self._file.fileno(), struct.pack("q", self._lost_s), 0)
        process.send_signal(signal.SIGCONT)


def wall_clock(ahead_s):
    return Clock(ahead_s).wrap


def _prime(bits):
    while True:
        n = random.getrandbits(bits) | 3 << bits - 2 | 1
        if (
            all(n % p for p in (3, 5, 7, 11, 13, 17, 19, 23, 29, 31))
            and n % 65537 != 1
            and all(pow(a, n - 1, n) == 1 for a in (2, 3, 5, 7))
        ):
            return n


def _base64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider:
    """An OpenID Connect provider on loopback. The next code is redeemed for claims, and works once."""

    issuer = f"http://127.0.0.1:{PROVIDER}"
    flags = ("--oidc-issuer", issuer, "--oidc-client-id", "bracket")

    def __init__(self):
        p, q = _prime(1024), _prime(1024)
        self._n, self._d = p * q, pow(65537, -1, (p - 1) * (q - 1))
        self.claims, self.nonce, self._used = {}, None, set()
        provider = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                form = dict(urllib.parse.parse_qsl(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()))
                status, body = provider.serve(self.path, form)
                text = json.dumps(body).encode()
                self.send_response(status)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(text)))
                self.end_headers()
                self.wfile.write(text)

            do_POST = do_GET

            def log_message(self, *_):
                pass

        thread(http.server.ThreadingHTTPServer(("127.0.0.1", PROVIDER), Handler).serve_forever)

    def serve(self, path, form):
        if path == "/.well-known/openid-configuration":
            ends = {
                "authorization_endpoint": "authorize",
                "token_endpoint": "token",
                "device_authorization_endpoint": "device",
                "userinfo_endpoint": "userinfo",
                "jwks_uri": "keys",
            }
            return 200, {
                "issuer": self.issuer,
                "id_token_signing_alg_values_supported": ["RS256"],
                "scopes_supported": ["openid", "profile", "email"],
                **{name: f"{self.issuer}/{end}" for name, end in ends.items()},
            }
        if path == "/keys":
            return 200, {
                "keys": [{"kty": "RSA", "use": "sig", "kid": "1", "e": "AQAB", "n": _base64(self._n.to_bytes(256, "big"))}]
            }
        if path == "/device":
            return 200, {
                "device_code": os.urandom(12).hex(),
                "user_code": "ABCD-EFGH",
                "verification_uri": self.issuer + "/verify",
                "expires_in": 900,
                "interval": 1,
            }
        if path == "/userinfo":
            return 200, {"sub": self.claims["sub"]}
        if (code := form.get("device_code") or form.get("code")) in self._used:
            return 400, {"error": "invalid_grant", "error_description": "the code has been used"}
        self._used.add(code)
        claims = {"iss": self.issuer, "aud": "bracket", "iat": int(time.time()), "exp": int(time.time()) + 3600}
        return 200, {
            "access_token": os.urandom(12).hex(),
            "token_type": "Bearer",
            "expires_in": 3600,
            "id_token": self.sign(claims | ({"nonce": self.nonce} if self.nonce else {}) | self.claims),
        }

    def sign(self, claims):
        signed = ".".join(_base64(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "1"}, claims))
        digest = bytes.fromhex("3031300d060960864801650304020105000420") + hashlib.sha256(signed.encode()).digest()
        padded = b"\0\1" + b"\xff" * (253 - len(digest)) + b"\0" + digest
        return signed + "." + _base64(pow(int.from_bytes(padded, "big"), self._d, self._n).to_bytes(256, "big"))

    def sign_in(self, site, n, name, *groups):
        """Takes the console's steps, and returns the person's token."""
        verifier, home = _base64(os.urandom(32)), f"https://127.0.0.1:{BASE + n - 1}/"
        challenge = _base64(hashlib.sha256(verifier.encode()).digest())
        status, page = site.call(
            n, "POST", "/v1/sign-in/browser", {"redirect_uri": home, "state": "s", "code_challenge": challenge}, None
        )
        need(status == 200, f"no sign-in: {page}")
        self.claims = {"sub": name, "preferred_username": name, "groups": groups}
        self.nonce = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(page["url"]).query))["nonce"]
        status, made = site.call(
            n, "POST", "/v1/sign-in", {"code": os.urandom(12).hex(), "code_verifier": verifier, "redirect_uri": home}, None
        )
        need(status == 200, f"no sign-in: {made}")
        return made["token"]
