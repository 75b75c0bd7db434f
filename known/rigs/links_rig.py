"""One server and one station with a feed and a sensor link, a feed program, and `bracket sensor` with a program on its input.

Ports: as in rig, with the station's sensor link at BASE+3 and relays to it from BASE+4.
"""

import select
from rig import *

FEED, SENSORS = f"{WORK}/feed.sock", BASE + 3


def until(condition, seconds, gap=0.05):
    end = time.time() + seconds
    while not (found := condition()) and time.time() < end:
        time.sleep(gap)
    return found


def field_process(stations="default", *flags, port=BASE + 1):
    return spawn(
        "station", BINARY, "station", "--server", f"127.0.0.1:{port}", "--station", stations, "--device-dir", f"{WORK}/devices",
        "--feed", FEED, "--sensors", f"127.0.0.1:{SENSORS}", *flags,
    )  # fmt: skip


def edit(csv):
    status, body = call("PATCH", "/v1/inventory", csv)
    need(status == 200, f"a patch got {status}: {body}")


def metric(name):
    return sum(float(line.split()[-1]) for line in call("GET", "/metrics")[1].splitlines() if line.startswith(name))


def stop(process, how=signal.SIGTERM):
    process.send_signal(how)
    process.wait()


class Program:
    """One connection to the feed. It calls react(program, line) for each line that the station writes, and keeps those in heard."""

    def __init__(self, react=lambda program, line: None):
        self.link, self.heard, self.open = socket.socket(socket.AF_UNIX), [], True
        need(until(lambda: self.link.connect_ex(FEED) == 0, 10, gap=0.01), "the feed's socket did not open")
        thread(self._read, react)

    def _read(self, react):
        try:
            for text in self.link.makefile():
                self.heard.append((time.time(), line := json.loads(text)))
                react(self, line)
        except OSError:
            pass
        self.open = False

    def write(self, **line):
        try:
            self.link.sendall(json.dumps(line).encode() + b"\n")
        except OSError:
            self.open = False


class Device:
    """`bracket sensor`, whose program writes each of values every 50 ms."""

    def __init__(self, name, values, *flags, port=SENSORS):
        import rig

        self.values = values
        with open(f"{WORK}/{name}.log", "ab") as log:
            argv = [BINARY, "sensor", "--station", f"127.0.0.1:{port}", "--device", name, *flags]
            self.process = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=log, stderr=log, bufsize=0)
        rig._children.append(self.process)
        thread(self._write)

    def write(self, **line):
        self.process.stdin.write(json.dumps(line).encode() + b"\n")

    def _write(self):
        try:
            while True:
                self.process.stdin.write(
                    "".join(json.dumps({"key": k, "value": v}) + "\n" for k, v in list(self.values.items())).encode()
                )
                time.sleep(0.05)
        except OSError:
            pass


class Network:
    """Carries one device's datagrams to the station and back. It loses them while cut, keeps the device's while held, and gives it the station's `late` seconds late."""

    def __init__(self, port):
        self.port, self.cut, self.held, self.waiting, self.device = port, False, False, [], None
        self.late = self.sent = 0
        self.near, self.far = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        self.near.bind(("127.0.0.1", port))
        self.far.bind(("127.0.0.2", port))
        thread(self._carry)

    def _carry(self):
        while True:
            for end in select.select([self.near, self.far], [], [], 0.01)[0]:
                data, sender = end.recvfrom(2000)
                if end is self.near and not self.cut:
                    self.device, self.sent = sender, self.sent + 1
                    self.waiting.append(data)
                elif self.late and not self.cut:
                    threading.Timer(self.late, self.near.sendto, (data, self.device)).start()
                elif self.device and not self.cut:
                    self.near.sendto(data, self.device)
            while self.waiting and not self.held:
                self.far.sendto(self.waiting.pop(0), ("127.0.0.1", SENSORS))


def broken_rates():
    return json.loads(call("GET", "/v1/status")[1])["field"]["broken_rate_sensors"]


class SecureSite:
    """One server, the field process `hub` and the device `pole`. Each has its own copy of its folder."""

    def __init__(self, csv):
        from cluster_rig import Cluster

        self.cluster = Cluster("secure", servers=(1,), secure=True, inventory=save(csv))
        self.master = shutil.copytree(self.cluster.site, f"{WORK}/master")
        self.credentials("issue", "--field", "hub=north", "--device", "pole")
        self.deliver("hub", "pole")
        self.cluster.up()
        flags = ["--server", self.cluster.field(1), "--sensors", f"127.0.0.1:{SENSORS}", "--device-dir", f"{WORK}/devices"]
        self.start_station = lambda: spawn("station", BINARY, "station", "--credentials", self.folder("hub"), *flags)
        self.station = self.start_station()

    def folder(self, name):
        return f"{self.cluster.site}/{name}"

    def credentials(self, verb, *words):
        done = subprocess.run([BINARY, "credentials", verb, self.master, *words], capture_output=True, text=True)
        need(done.returncode == 0, f"credentials {verb} failed: {done.stderr}")

    def deliver(self, *names):
        for name in names:
            shutil.copytree(f"{self.master}/{name}", self.folder(name), dirs_exist_ok=True)

    def device(self, values, *flags, **more):
        return Device("pole", values, "--credentials", self.folder("pole"), *flags, **more)

    def ask(self, query):
        return self.cluster.ask(1, query, accuracy=0)
