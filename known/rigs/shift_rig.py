"""Helpers for cases about a shift's work: a cluster, the command, a table of Modbus registers, and Prometheus.

Ports: server N has HTTP at BASE+N-1, the field at BASE+N+2 and its peers at BASE+N+5. BASE+10 to BASE+15 are for
mocks, and BASE+16 is Prometheus.
"""

from rig import *

METER, PROMETHEUS = BASE + 10, BASE + 16


def write(name, text):
    with open(f"{WORK}/{name}", "wb") as f:
        f.write(text if isinstance(text, bytes) else text.encode())
    return f.name


def wait(condition, seconds=15, gap=0.05):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if result := condition():
                return result
        except OSError:
            pass
        time.sleep(gap)


class Cluster:
    """Several can run side by side, each on its own loopback address."""

    def __init__(self, csv=None, size=1, flags=(), host="127.0.0.1"):
        self.numbers, self.flags, self.servers, self.host = range(1, size + 1), list(flags), {}, host
        self.addresses = ",".join(f"{host}:{self.port(n)}" for n in self.numbers)
        for n in self.numbers:
            self.start(n)
        need(self.ready(), "the servers did not start")
        if csv:
            need(
                (done := self.run("inventory", "apply", write("first.csv", csv))).returncode == 0,
                "the inventory was refused: " + done.stderr,
            )

    def port(self, n):
        return BASE + n - 1

    def start(self, n):
        self.servers[n] = spawn(
            f"server-{n}",
            BINARY,
            "server",
            "--id",
            str(n),
            "--data",
            f"{WORK}/data-{self.host}-{n}",
            "--http",
            f"{self.host}:{self.port(n)}",
            "--field",
            f"{self.host}:{BASE + n + 2}",
            "--peers",
            ",".join(f"{k}={self.host}:{BASE + k + 5}" for k in self.numbers),
            *self.flags,
        )

    def stop(self, n, how=signal.SIGTERM):
        self.servers[n].send_signal(how)
        self.servers[n].wait()

    def ready(self, *numbers):
        return wait(lambda: all(self.fetch("/readyz", n)[0] == 200 for n in numbers or self.numbers), 20)

    def station(self, *names):
        flags = [flag for name in names or ["default"] for flag in ("--station", name)]
        return spawn(
            "station",
            BINARY,
            "station",
            "--server",
            ",".join(f"{self.host}:{BASE + n + 2}" for n in self.numbers),
            *flags,
            "--device-dir",
            f"{WORK}/devices",
        )

    def run(self, *argv, **more):
        return subprocess.run([BINARY, *argv, "--server", self.addresses], capture_output=True, text=True, timeout=60, **more)

    def do(self, *argv):
        need((done := self.run(*argv)).returncode == 0, f"{' '.join(argv)} failed: {done.stderr.strip()}")
        return done.stdout

    def fetch(self, path, n=1):
        link = http.client.HTTPConnection(self.host, self.port(n), timeout=70)
        try:
            link.request("GET", path)
            reply = link.getresponse()
            return reply.status, reply.read().decode()
        finally:
            link.close()

    def get(self, path, n=1):
        return json.loads(self.fetch(path, n)[1])

    def rows(self):
        """The inventory in force, by id."""
        import csv
        import io

        return {row["id"]: row for row in csv.DictReader(io.StringIO(self.do("inventory", "export")))}

    def states(self, name, n=1):
        return {part.get("group", ""): part["state"] for part in self.get(f"/v1/questions/{name}", n)["parts"]}


def meter(table, port=METER):
    """Serves table, which may be changed at any time. Returns the listener."""
    return modbus(port, lambda r: r.give_from(table))


def register(address, port=METER, options=""):
    return f"modbus://127.0.0.1:{port}/holding/{address}?type=uint16{options}"


def prometheus(cluster, rules="packaging/alerts.yml"):
    """Scrapes and evaluates each second, with the project's own rules."""
    need(shutil.which("prometheus") and os.path.exists(rules), "this needs prometheus, and the project's root as its folder")
    config = write(
        "prometheus.yml",
        json.dumps(
            {
                "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                "rule_files": [os.path.abspath(rules)],
                "scrape_configs": [{"job_name": "bracket", "static_configs": [{"targets": cluster.addresses.split(",")}]}],
            }
        ),
    )
    child = spawn(
        "prometheus",
        "prometheus",
        f"--config.file={config}",
        f"--storage.tsdb.path={WORK}/tsdb",
        f"--web.listen-address=127.0.0.1:{PROMETHEUS}",
    )
    need(wait(lambda: call("GET", "/-/ready", base=PROMETHEUS)[0] == 200, 30), "Prometheus did not start")
    return child


def alerts(name=None):
    """The alerts that are firing or pending, as (alert, question, group)."""
    found = json.loads(call("GET", "/api/v1/alerts", base=PROMETHEUS)[1])["data"]["alerts"]
    return {
        (a["labels"]["alertname"], a["labels"].get("question", ""), a["labels"].get("group", ""))
        for a in found
        if name in (None, a["labels"]["alertname"])
    }
