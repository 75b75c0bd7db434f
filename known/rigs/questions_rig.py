"""A site of fed sensors whose true values the case controls. It uses the ports of cluster_rig."""

from cluster_rig import *


class Site(Cluster):
    def __init__(self, csv, values, servers=(1,), flags=(), name="site", gap=0.05, **more):
        super().__init__(name, servers, **more, inventory=write(f"{name}.csv", csv))
        self.values, self.flags, self.gap, self.fields = values, list(flags), gap, {}
        self.stations = sorted({row.get("station") or "default" for row in rows_of(csv).values()})
        self.up()

    def start(self, *numbers, **more):
        super().start(*numbers, wrap=("sh", "-c", 'exec "$@" ' + " ".join(self.flags), "sh"), **more)

    def feed(self, name="field", stations=None):
        """Starts a field process, and writes self.values to it again and again. None is silence, and a string is a bad reading."""
        path = f"{WORK}/{self.name}-{name}.sock"
        servers = ",".join(self.field(n) for n in self.listed)
        process = self.fields[name] = spawn(
            f"{self.name}-{name}", BINARY, "station", "--server", servers, "--station", ",".join(stations or self.stations),
            "--feed", path, "--device-dir", f"{WORK}/{self.name}-{name}-devices",
            *(["--credentials", f"{self.site}/yard"] if self.site else []),
        )  # fmt: skip
        thread(self._write, path, process)
        return process

    def _write(self, path, process):
        def drain(link):
            try:
                while link.recv(65536):
                    pass
            except OSError:
                pass

        while process.poll() is None:
            try:
                with socket.socket(socket.AF_UNIX) as link:
                    link.connect(path)
                    thread(drain, link)
                    while True:
                        lines = [
                            {"key": k, "bad" if isinstance(v, str) else "value": v}
                            for k, v in list(self.values.items())
                            if v is not None
                        ]
                        link.sendall("".join(json.dumps(line) + "\n" for line in lines).encode())
                        time.sleep(self.gap)
            except OSError:
                time.sleep(0.05)

    def query(self, query, accuracy=None, n=1, deadline_ms=2000, **more):
        body = dict(query=query, deadline_ms=deadline_ms, **more, **({} if accuracy is None else {"accuracy": accuracy}))
        return json.loads(self.call(n, "POST", "/v1/query", body)[1])

    def get(self, path, n=1):
        return json.loads(self.call(n, "GET", path, timeout=10)[1])

    def question(self, name, n=1):
        return self.get(f"/v1/questions/{name}", n)

    def end(self):
        for process in self.fields.values():
            process.kill()
            process.wait()
        self.close()


class Prometheus:
    """A real one, with the packaged rules. It listens at BASE+19."""

    def __init__(self, site, interval="5s"):
        need(shutil.which("prometheus"), "prometheus is not installed")
        config = write(
            "prometheus.yml",
            f"global: {{scrape_interval: {interval}, evaluation_interval: {interval}}}\n"
            f"rule_files: [{os.path.abspath('packaging/alerts.yml')}]\n"
            f"scrape_configs: [{{job_name: bracket, static_configs: [{{targets: {[site.http(n) for n in site.listed]}}}]}}]\n",
        )
        spawn(
            "prometheus",
            "prometheus",
            f"--config.file={config}",
            f"--storage.tsdb.path={WORK}/tsdb",
            f"--web.listen-address=127.0.0.1:{BASE + 19}",
        )
        need(
            until(lambda: sum(t["health"] == "up" for t in self.get("targets")["activeTargets"]) == len(site.listed), 30),
            "nothing was scraped",
        )

    def get(self, path):
        status, text = call("GET", "/api/v1/" + path, base=BASE + 19)
        if status != 200:
            raise OSError(text)
        return json.loads(text)["data"]

    def firing(self, alert="BracketQuestionHolds", label="question"):
        return sorted(
            a["labels"].get(label)
            for a in self.get("alerts")["alerts"]
            if a["labels"]["alertname"] == alert and a["state"] == "firing"
        )

    def last_times(self):
        """When each server was last scraped, and under 0 when the rules were last evaluated."""
        times = {
            int(t["labels"]["instance"].split(":")[1]) - BASE + 1: t["lastScrape"] for t in self.get("targets")["activeTargets"]
        }
        return times | {
            0: g["lastEvaluation"]
            for g in self.get("rules")["groups"]
            if any(r["name"] == "BracketQuestionHolds" for r in g["rules"])
        }

    def await_next(self, *among):
        before = self.last_times()
        return until(lambda: [n for n, at in self.last_times().items() if n in among and at != before[n]], 20, gap=0.02)[0]
