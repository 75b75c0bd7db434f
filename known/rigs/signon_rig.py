"""A site with credentials, fed meters, a small OpenID Connect provider and relays. Standard library only.

Ports: server n (1 to 3) has HTTP on BASE+n-1, the field on BASE+2+n and its peers on BASE+5+n.
BASE+9 is the provider, BASE+10 is `bracket proxy`, and BASE+11 to BASE+19 are for relays.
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
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

BINARY, BASE = os.path.abspath(sys.argv[1]), int(sys.argv[2])
WORK = tempfile.mkdtemp(prefix="case-")
PROVIDER, PROXY = BASE + 9, BASE + 10
for name in list(os.environ):
    if name.startswith(("BRACKET_", "XDG_")) or name.upper().endswith("_PROXY"):
        del os.environ[name]
_children = []


def _clean():
    for child in _children:
        child.kill()
        child.wait()
    shutil.rmtree(WORK, ignore_errors=True)


atexit.register(_clean)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def spawn(name, *argv, env=None):
    with open(f"{WORK}/{name}.log", "ab") as log:
        _children.append(subprocess.Popen(argv, stdout=log, stderr=log, env=env))
    return _children[-1]


def log_of(name):
    return open(f"{WORK}/{name}.log", errors="replace").read()


def thread(f, *args):
    started = threading.Thread(target=f, args=args, daemon=True)
    started.start()
    return started


def finish(ok, finding):
    print(("HELD: " if ok else "FAILED: ") + finding, flush=True)
    sys.exit(0 if ok else 1)


def need(condition, what):
    if not condition:
        print("INCONCLUSIVE: " + what, flush=True)
        sys.exit(2)


def until(test, seconds=20, gap=0.05):
    end = time.time() + seconds
    while not (result := test()) and time.time() < end:
        time.sleep(gap)
    return result


def address(port):
    return f"127.0.0.1:{port}"


def answered(reply):
    return isinstance(reply, dict) and reply.get("status") == "answer"


def decoded(body):
    try:
        return json.loads(body)
    except ValueError:
        return body.decode(errors="replace")


def exchange(link, method, path, body=None, token=None, headers=None):
    """Returns the status and the body, decoded if it is JSON."""
    headers = dict(headers or {}) | ({"Authorization": "Bearer " + token} if token else {})
    link.request(method, path, json.dumps(body).encode() if isinstance(body, (dict, list)) else body, headers)
    response = link.getresponse()
    return response.status, decoded(response.read())


QUERY = {"query": "sum(load)", "accuracy": 50, "deadline_ms": 1000}


class Site:
    """Meters m0, m1 and so on, on the feeders 17 and 18 in turn. values has what they read.

    peers(a, b) is the port at which server a dials server b.
    """

    def __init__(self, size=3, flags=(), meters=4, hosts="127.0.0.1,localhost", peers=None, top=500, feed=True):
        self.size, self.flags, self.servers = size, flags, {}
        self.peers = peers or (lambda a, b: BASE + 5 + b)
        self.all = ",".join(address(BASE + n) for n in range(size))
        self.values = {f"m{n}": 100 + n for n in range(meters)}
        with open(f"{WORK}/sensors.csv", "w") as f:
            f.write("id,station,quantity,unit,min,max,feeder,source\n")
            f.writelines(f"m{n},yard,load,kW,0,{top},{17 + n % 2},feed://m{n}\n" for n in range(meters))
        parties = [word for n in range(1, size + 1) for word in ("--server", f"server-{n}={hosts}")]
        made = subprocess.run(
            [BINARY, "credentials", "init", f"{WORK}/site", *parties, "--field", "yard=yard"], capture_output=True, text=True
        )
        need(made.returncode == 0, "no credentials: " + made.stderr)
        self.admin, self.ca = open(f"{WORK}/site/admin/token").read().strip(), f"{WORK}/site/admin/ca.pem"
        self.tls = ssl.create_default_context(cafile=self.ca)
        need(
            subprocess.run([BINARY, "found", "--data", f"{WORK}/data-1"], capture_output=True).returncode == 0,
            "no permit to found",
        )
        for n in range(1, size + 1):
            self.start(n)
        for n in range(1, size + 1):
            need(until(lambda: self.ready(n), 40), f"server {n} did not start: " + log_of(f"server-{n}")[-400:])
        fields = ",".join(address(BASE + 2 + n) for n in range(1, size + 1))
        self.station = spawn(
            "station",
            BINARY,
            "station",
            "--server",
            fields,
            "--station",
            "yard",
            "--feed",
            f"{WORK}/feed.sock",
            "--device-dir",
            f"{WORK}/devices",
            "--credentials",
            f"{WORK}/site/yard",
        )
        if feed:
            thread(self._feed)
            for n in range(1, size + 1):
                need(
                    until(lambda: answered(self.call(n, "POST", "/v1/query", QUERY)[1]), 30),
                    "no answer: " + log_of("station")[-400:],
                )

    def _feed(self):
        while True:
            with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as feed:
                feed.connect(f"{WORK}/feed.sock")
                while True:
                    feed.sendall(
                        "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in self.values.items()).encode()
                    )
                    time.sleep(0.25)
            time.sleep(0.1)

    def start(self, n):
        peers = ",".join(f"{m}={address(self.peers(n, m))}" for m in range(1, self.size + 1))
        self.servers[n] = spawn(
            f"server-{n}",
            BINARY,
            "server",
            "--id",
            str(n),
            "--data",
            f"{WORK}/data-{n}",
            "--inventory",
            f"{WORK}/sensors.csv",
            "--http",
            address(BASE + n - 1),
            "--field",
            address(BASE + 2 + n),
            "--peers",
            peers,
            "--peer-listen",
            address(BASE + 5 + n),
            "--credentials",
            f"{WORK}/site/server-{n}",
            *self.flags,
        )

    def kill(self, n):
        self.servers[n].kill()
        self.servers[n].wait()

    def pause(self, n):
        self.servers[n].send_signal(signal.SIGSTOP)

    def resume(self, n):
        self.servers[n].send_signal(signal.SIGCONT)

    def link(self, n, timeout=70):
        return http.client.HTTPSConnection("127.0.0.1", BASE + n - 1, timeout=timeout, context=self.tls)

    def call(self, n, method, path, body=None, token=..., headers=None):
        with contextlib.closing(self.link(n)) as link:
            return exchange(link, method, path, body, self.admin if token is ... else token, headers)

    def ready(self, n):
        with contextlib.suppress(OSError), contextlib.closing(self.link(n, 2)) as link:
            return exchange(link, "GET", "/readyz")[0] == 200

    def token(self, name, n=1, **more):
        status, made = self.call(n, "POST", "/v1/tokens", {"name": name} | more)
        need(status == 200, f"no token: {made}")
        return made["token"]

    def env(self, token=None, home="home", **more):
        """For the command. With no token, it uses the sign-in that is saved in that home."""
        os.makedirs(f"{WORK}/{home}", exist_ok=True)
        env = os.environ | {"BRACKET_SERVER": self.all, "BRACKET_CA": self.ca, "HOME": f"{WORK}/{home}"}
        return env | ({"BRACKET_TOKEN": token} if token else {}) | more

    def run(self, *words, token=..., timeout=60, **more):
        """Runs the command, as the first administrator unless a token or None is given."""
        env = self.env(self.admin if token is ... else token, **more)
        done = subprocess.run([BINARY, *words], capture_output=True, text=True, errors="replace", timeout=timeout, env=env)
        return done.returncode, (done.stdout + done.stderr).strip()

    def proxy(self, *flags, servers=None, **more):
        child = spawn(
            "proxy", BINARY, "proxy", "--listen", address(PROXY), "--server", servers or self.all, *flags, env=self.env(**more)
        )
        need(until(lambda: "passing queries on" in log_of("proxy")), "the proxy did not start: " + log_of("proxy"))
        return child


def through_proxy(body, token, headers=None):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", PROXY, timeout=70)) as link:
        return exchange(link, "POST", "/v1/query", body, token, headers)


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
    """An OpenID Connect provider on loopback. The next code is redeemed for claims, unless refusal is set, and works once.

    refusal is the status and the body of the token endpoint. userinfo, if set, is those of the userinfo endpoint.
    """

    issuer = f"http://127.0.0.1:{PROVIDER}"
    flags = ("--oidc-issuer", issuer, "--oidc-client-id", "bracket")

    def __init__(self):
        p, q = _prime(1024), _prime(1024)
        self._n, self._d = p * q, pow(65537, -1, (p - 1) * (q - 1))
        self.claims, self.refusal, self.userinfo, self.nonce = {}, None, None, None
        self.discovery, self.device, self.requests, self._used = {}, {}, [], set()
        provider = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                form = dict(urllib.parse.parse_qsl(self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()))
                provider.requests.append((self.path, form))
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

    def polls(self):
        return sum(path == "/token" for path, _ in self.requests)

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
            } | self.discovery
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
            } | self.device
        if path == "/userinfo":
            return self.userinfo or (200, {"sub": self.claims["sub"]})
        if self.refusal:
            return self.refusal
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

    def sign_in(self, site, n=1, **claims):
        """Takes the console's steps, and returns the status and the body of the last."""
        verifier, home = _base64(os.urandom(32)), f"https://127.0.0.1:{BASE + n - 1}/"
        challenge = _base64(hashlib.sha256(verifier.encode()).digest())
        status, page = site.call(
            n, "POST", "/v1/sign-in/browser", {"redirect_uri": home, "state": "s", "code_challenge": challenge}, None
        )
        if status != 200:
            return status, page
        self.claims, self.nonce = claims, dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(page["url"]).query))["nonce"]
        return site.call(
            n, "POST", "/v1/sign-in", {"code": os.urandom(12).hex(), "code_verifier": verifier, "redirect_uri": home}, None
        )


def login(site, name, seconds=15):
    """Runs `bracket login`. Returns its exit status, or None if it is still waiting, and what it printed."""
    child = spawn(name, BINARY, "login", env=site.env())
    until(lambda: child.poll() is not None, seconds)
    status = child.poll()
    child.kill()
    return status, " ".join(log_of(name).split())


class Relay:
    """Passes TCP from one port to another. Nothing passes while cut is set. With no target, it takes one from a CONNECT, by its port alone.

    After forget(), the connections that were open lose all data, as at a firewall that has restarted.
    """

    def __init__(self, port, target=None, host="127.0.0.1"):
        self.target, self.cut, self._era = target, False, 0
        self._listener = socket.create_server((host, port))
        thread(self._accept)

    def forget(self):
        self._era += 1

    def _accept(self):
        while True:
            thread(self._serve, self._listener.accept()[0])

    def _serve(self, near):
        with contextlib.suppress(OSError), near:
            target, head = self.target, b""
            while not self.target and not head.endswith(b"\r\n\r\n"):
                if not (more := near.recv(1)):
                    return
                head += more
            if head:
                target = int(head.split()[1].rsplit(b":", 1)[1])
                if not BASE <= target < BASE + 20:
                    return near.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            with socket.create_connection(("127.0.0.1", target)) as far:
                if head:
                    near.sendall(b"HTTP/1.1 200 Connection established\r\n\r\n")
                for link in near, far:
                    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                back = thread(self._pass, far, near)
                self._pass(near, far)
                back.join()

    def _pass(self, source, sink):
        era = self._era
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                while self.cut:
                    time.sleep(0.005)
                if era == self._era:
                    sink.sendall(data)
        while self.cut:
            time.sleep(0.005)
        with contextlib.suppress(OSError):
            if era == self._era:
                sink.shutdown(socket.SHUT_RDWR)


class Partable(Site):
    """Three servers, each of which dials each other through a relay of its own. They take BASE+11 to BASE+16."""

    def __init__(self, **more):
        ports = {pair: BASE + 11 + i for i, pair in enumerate((a, b) for a in (1, 2, 3) for b in (1, 2, 3) if a != b)}
        self.relays = {pair: Relay(port, BASE + 5 + pair[1]) for pair, port in ports.items()}
        super().__init__(peers=lambda a, b: ports.get((a, b), BASE + 5 + b), **more)

    def part(self, n):
        """Cuts server n off from the other servers, but not from clients. None heals."""
        for pair, relay in self.relays.items():
            relay.cut = n in pair
