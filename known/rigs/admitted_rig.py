"""Servers that may be divided into partitions or have full disks, and Modbus meters that can fall silent.

Ports: as in cluster_rig, with the meters at BASE+19 unless a case gives another port.
"""

import contextlib
import queue
import resource
from cluster_rig import *


class Meters:
    """Register n reads values[n]. A meter whose value is None does not reply."""

    def __init__(self, values, port=BASE + 19):
        self.values, self.port, self.reads = values, port, 0
        modbus(port, self._handle)

    def _handle(self, request):
        words = [self.values.get(request.first + i, 0) for i in range(request.count)]
        if None not in words:
            self.reads += 1
            request.give(words)

    def source(self, register=0):
        return f"modbus://127.0.0.1:{self.port}/holding/{register}?type=uint16"


class Site(Cluster):
    def __init__(self, name, csv, servers=(1, 2, 3), partition_size=0, **more):
        super().__init__(name, servers, inventory=csv and write(name + ".csv", csv), **more)
        self.flags, self.fields = f" --partition-size {partition_size}" * bool(partition_size), []

    def start(self, *numbers, full=False, wrap=(), **more):
        """A limit of zero on the size of files stands for a full disk."""
        super().start(*numbers, wrap=("sh", "-c", "ulimit -S -f 0; " * full + 'exec "$@"' + self.flags, "sh", *wrap), **more)

    def fill(self, *numbers, full=True):
        for n in numbers:
            resource.prlimit(
                self.running[n].pid, resource.RLIMIT_FSIZE, (0 if full else resource.RLIM_INFINITY, resource.RLIM_INFINITY)
            )

    def station(self, stations="default", *flags, folder="devices", wrap=()):
        servers = ",".join(self.field(n) for n in self.listed)
        argv = ["--server", servers, "--station", stations, "--device-dir", f"{WORK}/{self.name}-{folder}", *flags]
        argv += ["--credentials", f"{self.site}/yard"] if self.site else []
        self.fields.append(spawn(f"{self.name}-station", *wrap, BINARY, "station", *argv))
        return self.fields[-1]

    def query(self, n, text, accuracy=None, deadline_ms=1000, token=None, **more):
        if accuracy is not None:
            more["accuracy"] = accuracy
        return json.loads(self.call(n, "POST", "/v1/query", dict(query=text, deadline_ms=deadline_ms, **more), token)[1])

    def shows(self, n, text, value, seconds=15):
        return until(lambda: answered(r := self.query(n, text, 0)) and holds(r, value), seconds)

    def end(self):
        for process in self.fields:
            end(process)
        self.close()


def end(process, how=signal.SIGKILL):
    process.send_signal(how)
    process.wait()


def verdict(r):
    return f"{r.get('verdict')}, {show(r)}"


def feed_socket(path):
    link = socket.socket(socket.AF_UNIX)
    need(until(lambda: link.connect_ex(path) == 0, 30), "the station made no socket")
    return link


def send(link, **line):
    link.sendall(json.dumps(line).encode() + b"\n")


class DistantSite(Site):
    """Its servers are `delay` seconds apart, each way. Its relays take BASE+15 to BASE+19."""

    def __init__(self, name, csv, delay, **more):
        super().__init__(name, csv, relayed=True, **more)
        self.delay = delay

    def _relay(self, link, to):
        def carry(source, sink):
            waiting = queue.Queue()

            def take():
                with contextlib.suppress(OSError):
                    while data := source.recv(1 << 18):
                        waiting.put((time.monotonic() + self.delay, data))
                waiting.put(None)

            thread(take)
            with contextlib.suppress(OSError):
                while item := waiting.get():
                    time.sleep(max(0, item[0] - time.monotonic()))
                    sink.sendall(item[1])
                sink.shutdown(socket.SHUT_RDWR)

        with socket.create_connection(("127.0.0.1", BASE + 9 + to)) as onward:
            onward.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            thread(carry, onward, link)
            carry(link, onward)


class Callers:
    """They ask each of the servers each of the queries, again and again. Each of replies is (sent, received, server, reply)."""

    def __init__(self, site, servers, *queries, gap=0.002):
        self.replies, self.done = [], threading.Event()
        self.threads = [threading.Thread(target=self._ask, args=(site, n, q, gap), daemon=True) for n in servers for q in queries]
        for one in self.threads:
            one.start()

    def _ask(self, site, n, query, gap):
        link = site.connect(n, 20)
        while not self.done.wait(gap):
            try:
                sent = time.monotonic()
                link.request("POST", "/v1/query", json.dumps(query))
                if "high" in (r := json.loads(link.getresponse().read())):
                    self.replies.append((sent, time.monotonic(), n, r))
            except (OSError, http.client.HTTPException):
                link.close()

    def stop(self):
        self.done.set()
        for one in self.threads:
            one.join()
        return self.replies


class Prometheus:
    """A real one, with the packaged rules. It listens at BASE+19, and scrapes server 1."""

    def __init__(self, site, interval):
        config = write(
            "prometheus.yml",
            f"global: {{scrape_interval: {interval}, evaluation_interval: 5s}}\n"
            f"rule_files: [{os.path.abspath('packaging/alerts.yml')}]\n"
            f"scrape_configs: [{{job_name: bracket, static_configs: [{{targets: ['{site.http(1)}']}}]}}]\n",
        )
        spawn(
            "prometheus",
            "prometheus",
            f"--config.file={config}",
            f"--storage.tsdb.path={WORK}/tsdb",
            f"--web.listen-address=127.0.0.1:{BASE + 19}",
        )
        need(until(lambda: [t for t in self.get("targets")["activeTargets"] if t["health"] == "up"], 40), "nothing was scraped")

    def get(self, path):
        status, text = call("GET", "/api/v1/" + path, base=BASE + 19)
        if status != 200:
            raise OSError(text)
        return json.loads(text)["data"]

    def firing(self):
        alerts = [
            a
            for a in self.get("alerts")["alerts"]
            if a["labels"]["alertname"] == "BracketQuestionHolds" and a["state"] == "firing"
        ]
        return sorted(a["labels"]["question"] for a in alerts)

    def await_scrape(self):
        last = lambda: self.get("targets")["activeTargets"][0]["lastScrape"]
        before = last()
        return until(lambda: last() != before, 30, 0.05)


class Clock:
    """A process that is started under `wrap` has a wall clock that is `ahead` by some seconds, and clocks that can stand still. It needs qemu-x86_64 and cc."""

    def __init__(self, name, ahead=0):
        from evidence_rig import Machine

        need(shutil.which("qemu-x86_64") and shutil.which("cc"), "qemu-x86_64 and cc are needed")
        shim = Machine.SHIM.replace(
            "- before;", f"- before + (id == CLOCK_REALTIME) * {ahead}000000000LL;" if ahead else "- before;"
        )
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{WORK}/{name}.so", "-ldl"], input=shim, text=True, check=True
        )
        self.lost, self.file = 0, open(f"{WORK}/{name}.lost", "wb", buffering=0)
        self.file.write(bytes(8))
        self.wrap = ("env", f"LD_PRELOAD={WORK}/{name}.so", f"LOST_TIME={self.file.name}", "qemu-x86_64", "-U", "LD_PRELOAD")

    def pause(self, process, seconds, stops=True):
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        time.sleep(seconds)
        self.lost += int(seconds * 1e9) * stops
        os.pwrite(self.file.fileno(), struct.pack("q", self.lost), 0)
        process.send_signal(signal.SIGCONT)
