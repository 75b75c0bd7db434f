"""Servers with a simulated field, and callers that each have a loopback address, and so a share, of their own."""

import multiprocessing
from cluster_rig import *

HEAD = "id,station,quantity,unit,min,max,period_ms,latency_ms,feeder\n"
FORK = multiprocessing.get_context("fork")


def steady_site(sensors, more_rows=""):
    """Loads that read 50 for ever, 50 to a station and 100 to a feeder."""
    return HEAD + "".join(f"s{i},st{i // 50},load,kW,0,100,1000,4,{i // 100}\n" for i in range(sensors)) + more_rows


class Site(Cluster):
    """Each server gets at most so much memory, and with cores only those."""

    def __init__(self, name, csv, servers=(1,), flags=(), values=None, cores=None, memory_mib=6144, binary=BINARY, **more):
        self.limit = f"ulimit -d {memory_mib << 10}; "
        self.folder, self.flags, self.cores, self.binary = f"{WORK}/{name}-workload", flags, cores, binary
        os.makedirs(self.folder)
        ids = [line.split(",", 1)[0] for line in csv.splitlines()[1:]]
        for file, text in (
            ("sensors.csv", csv),
            ("values.csv", values or "".join(f"{i},0,50\n" for i in ids)),
            ("queries.jsonl", ""),
        ):
            write(f"{name}-workload/{file}", text)
        super().__init__(name, servers=servers, inventory=f"{self.folder}/sensors.csv", **more)

    def start(self, *numbers, **more):
        pin = ("taskset", "-c", ",".join(map(str, self.cores))) if self.cores else ()
        super().start(
            *numbers, binary=self.binary, wrap=(*pin, "sh", "-c", self.limit + 'exec "$@" ' + " ".join(self.flags), "sh"), **more
        )

    def open(self, first="sum(load)"):
        self.up(seconds=40)
        fields = ",".join(self.field(n) for n in self.listed)
        self.simulator = spawn(f"{self.name}-field", self.binary, "simulate", "--workload", self.folder, "--server", fields)
        need(until(lambda: answered(self.ask(self.listed[0], first, accuracy=1e5)), 30, 0.3), "the site gave no first answer")
        return self

    def close(self):
        self.simulator.kill()
        super().close()

    def metric(self, name, n=1):
        return sum(float(line.split()[-1]) for line in self.call(n, "GET", "/metrics")[1].splitlines() if line.startswith(name))

    def memory_mib(self, n=1, field="VmRSS"):
        return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{self.running[n].pid}/status") if line.startswith(field))

    def cpu_seconds(self, n=1):
        fields = open(f"/proc/{self.running[n].pid}/stat").read().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def dial(source, port=BASE, timeout=70):
    link = socket.create_connection(("127.0.0.1", port), timeout, (source, 0))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def post(request):
    body = json.dumps(request).encode()
    return b"POST /v1/query HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)


def read_response(file):
    """Gives the status and the body, or (0, b"") at the end of the connection."""
    first, length = file.readline(), 0
    while (line := file.readline()).strip():
        if line.lower().startswith(b"content-length:"):
            length = int(line.split(b":")[1])
    return (int(first.split()[1]), file.read(length)) if first else (0, b"")


class Apart:
    """Runs a function in a process of its own, so that no other caller can delay it."""

    def __init__(self, function, *args):
        self.results, sending = FORK.Pipe(False)
        self.process = FORK.Process(
            target=lambda: (signal.signal(signal.SIGTERM, signal.SIG_DFL), sending.send(function(*args))), daemon=True
        )
        self.process.start()
        sending.close()

    def result(self):
        try:
            return self.results.recv()
        except EOFError:
            need(False, "a caller failed")


def quiet_caller(seconds, request, source="127.0.0.2", gap=0.05, port=BASE):
    """Gives (when it was sent, seconds taken, "answer" or the reason) for each query."""
    link, seen, end = dial(source, port), [], time.time() + seconds
    file, text = link.makefile("rb"), post(request)
    while (sent := time.time()) < end:
        link.sendall(text)
        status, body = read_response(file)
        reply = json.loads(body or "{}")
        seen.append((sent, time.time() - sent, reply.get("reason") or reply.get("status") or f"error {status}"))
        time.sleep(gap)
    return seen


def share_answered(seen, since=0, before=float("inf")):
    outcomes = [outcome == "answer" for sent, _, outcome in seen if since <= sent < before]
    return sum(outcomes) / max(1, len(outcomes))


def stream_caller(seconds, rate, requests, source="127.0.0.1", port=BASE, begin=None):
    """Sends the requests in turn on one stream, at a steady rate. Gives [sent, answered, refused] for each second."""
    link, counts, bodies = (
        dial(source, port),
        [[0, 0, 0] for _ in range(int(seconds) + 3)],
        [json.dumps(r).encode() for r in requests],
    )
    link.sendall(b"POST /v1/stream HTTP/1.1\r\nHost: 127.0.0.1\r\nTransfer-Encoding: chunked\r\n\r\n")
    begin = begin or time.time()

    def read():
        try:
            while data := link.recv(1 << 20):
                row = counts[max(0, min(int(time.time() - begin), len(counts) - 1))]
                row[1] += data.count(b'{"status":"answer"')
                row[2] += data.count(b'{"status":"refusal"')
        except OSError:
            pass

    thread(read)
    time.sleep(max(0, begin - time.time()))
    sent = 0
    while (passed := time.time() - begin) < seconds:
        if (due := min(int(passed * rate), sent + 2000)) > sent:
            lines = b"".join(b"%d 0 %s\n" % (tag + 1, bodies[tag % len(bodies)]) for tag in range(sent, due))
            link.sendall(b"%x\r\n%s\r\n" % (len(lines), lines))
            counts[int(passed)][0] += due - sent
            sent = due
        time.sleep(0.002)
    time.sleep(1)
    link.close()
    return counts
