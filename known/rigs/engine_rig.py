"""Servers that may be divided into partitions, and stations whose values are fed in."""

from cluster_rig import *


class Site(Cluster):
    """A cluster whose servers all get the same further flags."""

    def __init__(self, name, csv, servers=(1, 2, 3), partition_size=0, **more):
        super().__init__(name, servers, inventory=write(name + ".csv", csv), **more)
        self.partition_size = partition_size

    def start(self, *numbers, **more):
        if self.partition_size:
            more["wrap"] = ("sh", "-c", f'exec "$@" --partition-size {self.partition_size}', "sh")
        super().start(*numbers, **more)

    def query(self, n, text, accuracy=None, deadline_ms=1000, **more):
        if accuracy is not None:
            more["accuracy"] = accuracy
        return json.loads(self.call(n, "POST", "/v1/query", dict(query=text, deadline_ms=deadline_ms, **more))[1])


class Feed:
    """One field process. It is given `values` ten times a second, and `on_demand` values `delay` seconds after it asks."""

    def __init__(self, site, stations, values=None, on_demand=None, delay=0):
        self.values, self.on_demand, self.delay = values or {}, on_demand or {}, delay
        self.name = f"{site.name}-{stations.split(',')[0]}"
        path, self.lock = f"{WORK}/{self.name}.sock", threading.Lock()
        servers = ",".join(site.field(n) for n in site.listed)
        self.process = spawn(
            self.name, BINARY, "station", "--server", servers, "--station", stations, "--feed", path, "--device-dir", f"{path}.d"
        )
        self.link = socket.socket(socket.AF_UNIX)
        need(until(lambda: not self.link.connect(path), 10, 0.01), "the station made no socket")
        thread(self._push)
        thread(self._answer)

    def send(self, **line):
        try:
            with self.lock:
                self.link.sendall(json.dumps(line).encode() + b"\n")
        except OSError:
            pass

    def _push(self):
        while self.process.poll() is None:
            for key, value in list(self.values.items()):
                self.send(key=key, value=value)
            time.sleep(0.1)

    def _answer(self):
        try:
            for line in map(json.loads, self.link.makefile()):
                if (key := line.get("read")) in self.on_demand:
                    thread(
                        lambda key=key, n=line["n"]: (time.sleep(self.delay), self.send(key=key, value=self.on_demand[key], n=n))
                    )
        except OSError:
            pass

    def stop(self):
        self.process.kill()
        self.process.wait()
