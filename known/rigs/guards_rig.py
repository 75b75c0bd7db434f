"""A cluster of up to four servers on loopback, with or without credentials, and a simulated field. Standard library only.

Ports: server N has BASE+3N-3 for HTTP, BASE+3N-2 for the field and BASE+3N-1 for its peers. BASE+12 to BASE+19 are free.
"""

import csv as _csv
import io
import random
import ssl

from rig import *


def rss_mb(process, field="VmRSS"):
    try:
        return next(int(line.split()[1]) // 1024 for line in open(f"/proc/{process.pid}/status") if line.startswith(field))
    except (OSError, StopIteration):
        return 0


def cpu_s(process):
    return sum(map(int, open(f"/proc/{process.pid}/stat").read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def write(name, text):
    os.makedirs(os.path.dirname(f"{WORK}/{name}"), exist_ok=True)
    with open(f"{WORK}/{name}", "wb") as f:
        f.write(text if isinstance(text, bytes) else text.encode())
    return f"{WORK}/{name}"


def run(*argv, timeout=100, **more):
    done = subprocess.run([BINARY, *map(str, argv)], capture_output=True, text=True, errors="replace", timeout=timeout, **more)
    return done.returncode, (done.stdout + done.stderr).strip()


def wait_for(condition, seconds, gap=0.1):
    end = time.time() + seconds
    while not (got := condition()) and time.time() < end:
        time.sleep(gap)
    return got


class Cluster:
    """cap_mb stands for the machine's memory: a server that grows past it is killed, and noted in over_cap."""

    def __init__(self, size, csv=None, name="c", tls=False, fields=(), cap_mb=1200, flags=(), start=True):
        self.size, self.name, self.tls, self.cap_mb, self.flags = size, name, tls, cap_mb, flags
        self.servers, self.others, self.peak, self.over_cap, self.token = {}, [], {}, [], None
        self.inventory = csv and write(f"{name}/workload/sensors.csv", csv)
        self.site = f"{WORK}/{name}/site"
        if tls:
            status, said = run(
                "credentials",
                "init",
                self.site,
                *[x for n in self.all() for x in ("--server", f"server-{n}=127.0.0.1")],
                *[x for field in fields for x in ("--field", field)],
                *(["--inventory", self.inventory] if csv else []),
            )
            need(status == 0, "credentials init: " + said)
            self.token = open(f"{self.site}/admin/token").read().strip()
            self.context = ssl.create_default_context(cafile=f"{self.site}/admin/ca.pem")
            self.context.verify_flags &= ~ssl.VERIFY_X509_STRICT
            for n in self.all():  # Each machine has a copy of its folder.
                shutil.copytree(f"{self.site}/server-{n}", self.folder(n))
        thread(self._watch)
        if start:
            for n in self.all():
                self.start(n)
            need(self.wait_ready(), "the servers did not start: " + self.log(1)[-500:])

    def all(self):
        return range(1, self.size + 1)

    def port(self, n):
        return BASE + 3 * n - 3

    def folder(self, n):
        return f"{WORK}/{self.name}/credentials-{n}"

    def data(self, n):
        return f"{WORK}/{self.name}/data-{n}"

    def log(self, n):
        return log_of(f"{self.name}-server-{n}")

    def field_addresses(self):
        return ",".join(f"127.0.0.1:{self.port(n) + 1}" for n in self.all())

    def start(self, n):
        self.servers[n] = spawn(
            f"{self.name}-server-{n}",
            BINARY,
            "server",
            "--id",
            str(n),
            "--data",
            self.data(n),
            "--http",
            f"127.0.0.1:{self.port(n)}",
            "--field",
            f"127.0.0.1:{self.port(n) + 1}",
            "--peers",
            ",".join(f"{m}=127.0.0.1:{self.port(m) + 2}" for m in self.all()),
            *(["--inventory", self.inventory] if self.inventory else []),
            *(["--credentials", self.folder(n)] if self.tls else []),
            *self.flags,
        )

    def kill(self, n, how=signal.SIGKILL):
        self.servers[n].send_signal(how)
        self.servers[n].wait()

    def stop(self):
        for process in [*self.servers.values(), *self.others]:
            process.kill()
            process.wait()

    def alive(self):
        return [n for n, process in self.servers.items() if process.poll() is None]

    def _watch(self):
        while True:
            for n, process in list(self.servers.items()):
                if process.poll() is None:
                    self.peak[n] = max(self.peak.get(n, 0), now := rss_mb(process))
                    if now > self.cap_mb:
                        self.over_cap.append(n)
                        process.kill()
                        process.wait()
            time.sleep(0.02)

    def link(self, n=1, timeout=70):
        if self.tls:
            return http.client.HTTPSConnection("127.0.0.1", self.port(n), timeout=timeout, context=self.context)
        return http.client.HTTPConnection("127.0.0.1", self.port(n), timeout=timeout)

    def call(self, method, path, body=None, n=1, token=None, timeout=70, headers={}):
        """Gives status 0 if there was no response."""
        link = self.link(n, timeout)
        try:
            body = json.dumps(body) if isinstance(body, dict) else body
            link.request(
                method,
                path,
                body.encode() if isinstance(body, str) else body,
                {**({"Authorization": "Bearer " + (token or self.token)} if self.tls else {}), **headers},
            )
            reply = link.getresponse()
            return reply.status, reply.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"error": repr(error)})
        finally:
            link.close()

    def ready(self, n):
        return self.call("GET", "/readyz", n=n, timeout=2)[0] == 200

    def wait_ready(self, seconds=20, which=None):
        return wait_for(lambda: all(self.ready(n) for n in which or self.all()), seconds)

    def leader(self, n=1):
        return json.loads(self.call("GET", "/v1/status", n=n)[1]).get("leader")

    def ask(self, query, accuracy=1, deadline_ms=1000, n=1, token=None, **more):
        """The reply has took_ms added."""
        body = dict(query=query, deadline_ms=deadline_ms, **more, **({} if accuracy is None else {"accuracy": accuracy}))
        began = time.time()
        reply = json.loads(self.call("POST", "/v1/query", body, n, token, timeout=deadline_ms / 1000 + 10)[1])
        return {**reply, "took_ms": 1000 * (time.time() - began)}

    def until_answer(self, query, accuracy=1, seconds=20, **more):
        return wait_for(lambda: answered(self.ask(query, accuracy, **more)), seconds, 0.2)

    def add_token(self, name, **more):
        status, body = self.call("POST", "/v1/tokens", dict(name=name, **more))
        need(status == 200, "token add: " + body)
        return json.loads(body)["token"]

    def command(self, *argv, n=1, token=None, **more):
        return run(
            *argv,
            "--server",
            f"127.0.0.1:{self.port(n)}",
            *(["--ca", f"{self.site}/admin/ca.pem", "--token", token or self.token] if self.tls else []),
            **more,
        )

    def simulate(self, values=lambda row, i: [50], credentials=None):
        """Starts a simulated field for the inventory. values gives one sensor's samples, of which the last holds for ever."""
        rows = _csv.DictReader(open(self.inventory))
        write(
            f"{self.name}/workload/values.csv",
            "".join(f"{row['id']},0,{','.join(map(repr, values(row, i)))}\n" for i, row in enumerate(rows)),
        )
        write(f"{self.name}/workload/queries.jsonl", "")
        self.others.append(
            spawn(
                f"{self.name}-field",
                BINARY,
                "simulate",
                "--workload",
                f"{WORK}/{self.name}/workload",
                "--server",
                self.field_addresses(),
                *(["--credentials", f"{self.site}/{credentials}"] if credentials else []),
            )
        )
        return self.others[-1]


class Bystander:
    """Asks one small question ten times a second on each of the given servers, and keeps the replies."""

    def __init__(self, cluster, query, accuracy, deadline_ms=200, servers=(1,), token=None, gap=0.1):
        self.replies, self.going = [], True

        def loop(n):
            end = time.time() + 135
            while self.going and time.time() < end:
                self.replies.append(
                    {**cluster.ask(query, accuracy, deadline_ms, n, token, client="protection"), "server": n, "at": time.time()}
                )
                time.sleep(gap)

        self.deadline_ms = deadline_ms
        for n in servers:
            thread(loop, n)

    def take(self):
        """Gives (bad, all, words) for the replies since the last call. A reply is bad if it is late or no answer."""
        replies, self.replies = self.replies, []
        late = [r for r in replies if r["took_ms"] > self.deadline_ms + 20]
        reasons = {}
        for r in replies:
            if not answered(r):
                why = r.get("reason") or r.get("code") or "no response"
                reasons[why] = reasons.get(why, 0) + 1
        bad = sum(not answered(r) or r["took_ms"] > self.deadline_ms + 20 for r in replies)
        return (
            bad,
            len(replies),
            f"{len(replies)} asked, {len(late)} late (worst {max([r['took_ms'] for r in replies], default=0):.0f} ms), not answered {reasons}",
        )
