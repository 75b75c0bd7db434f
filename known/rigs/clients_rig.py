"""Up to three servers, a station, relays that can delay or lose traffic, nginx, and small Go programs. Standard library only.

Ports: server n (1 to 3) has HTTP on BASE+n-1, the field on BASE+2+n and its peers on BASE+5+n. BASE+9 is the Modbus device.
BASE+10 to BASE+19 are for relays and proxies.
"""

from rig import *
import contextlib
import queue
import rig
import ssl

sys.path.insert(0, f"{os.getcwd()}/clients/python")
for name in [name for name in os.environ if name.startswith("BRACKET_")]:
    del os.environ[name]
DEVICE, PEER_RELAYS = BASE + 9, (BASE + 17, BASE + 18, BASE + 19)


def address(port):
    return f"127.0.0.1:{port}"


def meters(feeders, top=500):
    """One meter for each holding register in feeders, which gives its feeder."""
    return "id,quantity,unit,min,max,feeder,source\n" + "".join(
        f"m{n},load,kW,0,{top},{feeder},modbus://127.0.0.1:{DEVICE}/holding/{n}?type=uint16\n" for n, feeder in feeders.items()
    )


def bracket(*words, timeout=60):
    done = subprocess.run([BINARY, *words], capture_output=True, text=True, errors="replace", timeout=timeout)
    return done.returncode, (done.stdout + done.stderr).strip()


class Cluster:
    """peers(a, b) is the port at which server a dials server b."""

    def __init__(self, csv, size=3, tls=False, station=True, peers=None):
        self.size, self.tls, self.csv, self.servers = size, tls, save(csv), {}
        self.peers = peers or (lambda a, b: BASE + 5 + b)
        self.http = [address(BASE + n) for n in range(size)]
        self.all, self.token, self.ca, self.flags = ",".join(self.http), None, None, []
        if tls:
            parties = [word for n in range(1, size + 1) for word in ("--server", f"server-{n}=127.0.0.1,localhost")]
            status, said = bracket("credentials", "init", f"{WORK}/site", *parties, "--field", "yard=default")
            need(status == 0, "no credentials: " + said)
            self.token, self.ca = open(f"{WORK}/site/admin/token").read().strip(), f"{WORK}/site/admin/ca.pem"
            self.flags = ["--token", self.token, "--ca", self.ca]
        for n in range(1, size + 1):
            self.start(n)
        for n in range(1, size + 1):
            need(self.wait_ready(n), f"server {n} did not start: " + log_of(f"server-{n}")[-400:])
        if station:
            self.station = spawn(
                "station",
                BINARY,
                "station",
                "--server",
                ",".join(address(BASE + 2 + n) for n in range(1, size + 1)),
                "--station",
                "default",
                "--device-dir",
                f"{WORK}/devices",
                *self.credentials("yard"),
            )

    def credentials(self, party):
        return ["--credentials", f"{WORK}/site/{party}"] if self.tls else []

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
            self.csv,
            "--http",
            address(BASE + n - 1),
            "--field",
            address(BASE + 2 + n),
            "--peers",
            peers,
            "--peer-listen",
            address(BASE + 5 + n),
            *self.credentials(f"server-{n}"),
        )

    def kill(self, n):
        self.servers[n].kill()
        self.servers[n].wait()

    def call(self, n, method, path, body=None):
        if not self.tls:
            return call(method, path, body, BASE + n - 1)
        link = http.client.HTTPSConnection(
            "127.0.0.1", BASE + n - 1, timeout=70, context=ssl.create_default_context(cafile=self.ca)
        )
        try:
            link.request(method, path, body, {"Authorization": "Bearer " + self.token})
            reply = link.getresponse()
            return reply.status, reply.read().decode()
        finally:
            link.close()

    def ready(self, n):
        try:
            return self.call(n, "GET", "/readyz")[0] == 200
        except OSError:
            return False

    def wait_ready(self, n, wanted=True, seconds=30):
        end = time.time() + seconds
        while self.ready(n) != wanted and time.time() < end:
            time.sleep(0.05)
        return self.ready(n) == wanted

    def ask(self, n, query, accuracy=1, deadline_ms=1000, **more):
        body = dict(query=query, deadline_ms=deadline_ms, **more) | ({} if accuracy is None else {"accuracy": accuracy})
        return json.loads(self.call(n, "POST", "/v1/query", json.dumps(body))[1])

    def until_answer(self, query, n=1, seconds=15, **more):
        end = time.time() + seconds
        while not answered(r := self.ask(n, query, **more)) and time.time() < end:
            time.sleep(0.2)
        return r


def dialled_by(link):
    """The server process, if any, at the other end of a loopback connection."""
    if link.getsockname()[1] not in PEER_RELAYS:
        return None
    ends = [f"0100007F:{link.getpeername()[1]:04X}", f"0100007F:{link.getsockname()[1]:04X}"]
    names = {f"socket:[{row[9]}]" for row in map(str.split, open("/proc/net/tcp")) if row[1:3] == ends}
    for child in list(rig._children):
        with contextlib.suppress(OSError):
            for fd in os.listdir(f"/proc/{child.pid}/fd"):
                with contextlib.suppress(OSError):
                    if os.readlink(f"/proc/{child.pid}/fd/{fd}") in names:
                        return child


class Partable(Cluster):
    """Three servers that reach each other through relays."""

    def __init__(self, csv, **more):
        self.relays = {n: Relay(PEER_RELAYS[n - 1], BASE + 5 + n) for n in (1, 2, 3)}
        super().__init__(csv, peers=lambda a, b: PEER_RELAYS[b - 1], **more)

    def part(self, n):
        """Cuts server n off from the other servers, but not from clients. None heals."""
        for m, relay in self.relays.items():
            relay.cut, relay.cut_from = m == n, self.servers.get(n)


class Relay:
    """Passes TCP from one port to another. delay is one way, and a new connection takes a round trip, as TCP's handshake does.

    Nothing passes while cut is set, or from the process cut_from. forget() makes the connections that are open now lose all data, as a firewall that restarts does.
    """

    def __init__(self, port, target, delay=0.0):
        self.target, self.delay, self.cut, self.era, self.opened, self.passed = target, delay, False, 0, 0, 0
        self.cut_from = None
        self.listener = listen(port, self._serve)

    def forget(self):
        self.era += 1

    def _serve(self, near):
        self.opened += 1
        era, usable, dialler = self.era, time.monotonic() + 2 * self.delay, dialled_by(near)
        with socket.create_connection(("127.0.0.1", self.target)) as far:
            far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = threading.Thread(target=self._pass, args=(far, near, era, 0, dialler), daemon=True)
            back.start()
            self._pass(near, far, era, usable, dialler)
            back.join()

    def _pass(self, source, sink, era, usable, dialler):
        chunks = queue.SimpleQueue()

        def read():
            while True:
                try:
                    data = source.recv(1 << 16)
                except OSError:
                    data = b""
                chunks.put((max(time.monotonic(), usable) + self.delay, data))
                if not data:
                    return

        thread(read)
        while True:
            due, data = chunks.get()
            time.sleep(max(0, due - time.monotonic()))
            while self.cut or dialler and dialler is self.cut_from:
                time.sleep(0.02)
            try:
                if not data:
                    return sink.shutdown(socket.SHUT_RDWR) if era == self.era else None
                if era == self.era:
                    sink.sendall(data)
                    self.passed += len(data)
            except OSError:
                return


def nginx(servers):
    """Starts nginx with its defaults and these server blocks."""
    program = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")
    need(program, "nginx is not installed")
    os.makedirs(f"{WORK}/nginx/html", exist_ok=True)
    paths = "".join(f"{kind}_temp_path {WORK}/nginx/{kind}; " for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(f"{WORK}/nginx/conf", "w") as f:
        f.write(f"daemon off; master_process off; pid {WORK}/nginx/pid; events {{}} http {{ access_log off; {paths} {servers} }}")
    child = spawn("nginx", program, "-p", f"{WORK}/nginx", "-e", "stderr", "-c", f.name)
    time.sleep(0.5)
    need(child.poll() is None, "nginx did not start: " + log_of("nginx"))


def build_go(source):
    """Builds a program against the project's client package, and returns its path."""
    os.makedirs(f"{WORK}/go", exist_ok=True)
    with open(f"{WORK}/go/main.go", "w") as f:
        f.write(source)
    done = subprocess.run(["go", "build", "-o", f"{WORK}/go/program", f.name], capture_output=True, text=True)
    need(done.returncode == 0, "the Go program did not build: " + done.stderr)
    return f"{WORK}/go/program"


ASKER = """package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
)

// SERVERS QUERY DEADLINE_MS COUNT: one line for each reply.
func main() {
	grid, err := client.New(client.Config{Servers: strings.Split(os.Args[1], ","), Token: os.Getenv("TOKEN"), CAFile: os.Getenv("CA"), NoStream: os.Getenv("NO_STREAM") != ""})
	if err != nil {
		panic(err)
	}
	defer grid.Close()
	deadline, _ := strconv.Atoi(os.Args[3])
	count, _ := strconv.Atoi(os.Args[4])
	for range count {
		answer, err := grid.Query(context.Background(), api.Request{Query: os.Args[2], Accuracy: api.Within(5), DeadlineMs: deadline, Hurry: true})
		if err != nil {
			fmt.Printf("%T %s\\n", err, strings.ReplaceAll(err.Error(), "\\n", "; "))
		} else {
			fmt.Println("answer", answer.Low, answer.High)
		}
		time.Sleep(200 * time.Millisecond)
	}
}
"""


def go_asks(program, site, servers, query, deadline_ms, count, no_stream=False):
    """Runs a program built from ASKER."""
    env = os.environ | {"TOKEN": site.token or "", "CA": site.ca or "", "NO_STREAM": "1" if no_stream else ""}
    done = subprocess.run(
        [program, servers, query, str(deadline_ms), str(count)], capture_output=True, text=True, env=env, timeout=100
    )
    return done.stdout.splitlines()


def watch_for(seconds, *words):
    """Runs `bracket watch --json`. Returns its replies, its exit status if it ended by itself, and its standard error."""
    child = subprocess.Popen([BINARY, "watch", "--json", *words], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    try:
        out, err = child.communicate(timeout=seconds)
        status = child.returncode
    except subprocess.TimeoutExpired:
        child.kill()
        (out, err), status = child.communicate(), None
    return [json.loads(line) for line in out.splitlines()], status, err.strip()
