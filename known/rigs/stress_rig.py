"""A cluster with extra flags and fed stations, and the stream and the watch as a client sees them."""

from cluster_rig import *


class Site(Cluster):
    """A cluster whose servers all get the given flags, and at most the given memory."""

    def __init__(self, name, csv, flags=(), stations=("default",), memory_mib=None, **more):
        super().__init__(name, inventory=csv and write(f"{name}.csv", csv), **more)
        self.flags, self.stations, self.feed = flags, stations, f"{WORK}/{name}.sock"
        self.limit = f"ulimit -d {memory_mib << 10}; " if memory_mib else ""
        if self.site:
            subprocess.run(
                [BINARY, "credentials", "issue", self.site, "--field", "field=" + ",".join(stations)],
                check=True,
                capture_output=True,
            )

    def start(self, *numbers, **more):
        super().start(*numbers, wrap=("sh", "-c", self.limit + 'exec "$@" ' + " ".join(self.flags), "sh"), **more)

    def dead(self):
        return [n for n, server in self.running.items() if server.poll() is not None]

    def panics(self):
        return sorted(
            {line[:120] for n in self.listed for line in self.log(n).splitlines() if line.startswith(("panic:", "fatal error:"))}
        )

    def peak_mib(self, n):
        return next(
            (int(line.split()[1]) >> 10 for line in open(f"/proc/{self.running[n].pid}/status") if line.startswith("VmHWM")), 0
        )

    def fed_station(self, values, gap=0.2):
        """Starts a field process, and a program that writes values() to it again and again."""
        flags = ["--credentials", f"{self.site}/field"] if self.site else []
        servers = ",".join(self.field(n) for n in self.listed)
        process = spawn(
            f"{self.name}-field",
            BINARY,
            "station",
            "--server",
            servers,
            "--station",
            ",".join(self.stations),
            "--feed",
            self.feed,
            "--device-dir",
            f"{WORK}/{self.name}-devices",
            *flags,
        )

        def program():
            while process.poll() is None:
                try:
                    with socket.socket(socket.AF_UNIX) as link:
                        link.connect(self.feed)
                        while True:
                            link.sendall("".join(json.dumps(dict(key=k, value=v)) + "\n" for k, v in values().items()).encode())
                            time.sleep(gap)
                except OSError:
                    time.sleep(0.1)

        thread(program)
        return process

    def post(self, n, token=None, **request):
        """The reply to a query, or {"error": ...} if none came."""
        try:
            return json.loads(self.call(n, "POST", "/v1/query", dict(deadline_ms=1000) | request, token)[1])
        except (OSError, http.client.HTTPException) as e:
            return {"error": repr(e)}

    def stream(self, n, requests, token=None):
        """Sends queries on one stream, and gives (status, body) by tag, from 1."""
        body = "".join(f"{tag} 0 {json.dumps(dict(deadline_ms=1000) | r)}\n" for tag, r in enumerate(requests, 1))
        try:
            lines = [line.split(" ", 2) for line in self.call(n, "POST", "/v1/stream", body, token)[1].split("\n") if line]
        except (OSError, http.client.HTTPException):
            return {}
        return {int(tag): (int(status), json.loads(text)) for tag, status, text in lines}

    def new_token(self, name, **settings):
        status, text = self.call(self.listed[0], "POST", "/v1/tokens", dict(name=name, **settings))
        need(status == 200, f"the token {name} was not added: {text}")
        return json.loads(text)["token"]
