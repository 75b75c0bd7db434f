"""A site that is rebuilt from one survivor while its two other servers are merely paused, so that two clusters come to share its stations.
Also a server that has no room for one caller, and a feed that is read on demand."""

import contextlib

from cluster_rig import *


def answers(c, n, total, seconds):
    return until(lambda: answered(r := c.ask(n, "sum(load)")) and holds(r, total), seconds, 0.2)


def permit(word, disk):
    subprocess.run([BINARY, word, "--data", disk], check=True, capture_output=True)


def started(name):
    """Gives three servers with two meters, and their station."""
    shutil.rmtree(f"{WORK}/opcua", ignore_errors=True)
    c = Cluster(name, secure=True)
    c.up()
    c.confirmed(1, "inventory", "apply", write("two.csv", meters("a", "b")))
    station = c.station()
    need(answers(c, 1, 20, 20), "there is no first answer")
    return c, station


def signal_the_lost(c, how):
    for n in (2, 3):
        c.running[n].send_signal(how)


def rebuild_on_server_1(c):
    signal_the_lost(c, signal.SIGSTOP)
    time.sleep(2)
    c.confirmed(1, "backup", f"{WORK}/backup.json", "--allow-stale")
    c.kill(1), c.wipe(1)
    permit("found", c.disk(1))
    c.start(1, peers=[1])
    need(c.ready(1), "the lone server did not start")
    c.confirmed(1, "restore", f"{WORK}/backup.json")
    need(answers(c, 1, 20, 20), "the rebuilt site gives no answer")


def ask_both_sides(c, seconds, enough=lambda: False):
    """The lost servers run again, and callers go on asking."""
    signal_the_lost(c, signal.SIGCONT)
    until(lambda: [c.ask(n, "sum(load)") for n in (1, 2)] and enough(), seconds, 0.5)


def seconds_ahead(c, n):
    return c.status(n).get("epoch", 0) / 1000 - time.time()


HEADINGS = "id,station,quantity,min,max,period_ms,max_rate,cost,read,feeder,source\n"
# These make a reply about the load long to explain, and give another quantity to wait for.
PADDING = "".join(
    f"x{i},far{i // 500},load,5,5,,,,,fixed,\nw{i},far{i // 500},slow,0,1,55000,,,,,feed://w{i}\n" for i in range(4000)
)


def fill(c, n, token=None):
    """Leaves long replies waiting at a server under the name `script`, until it has no room for another of that caller's. Gives their connections."""
    body = json.dumps(dict(query="sum(slow)", accuracy=0, explain=True, client="script", deadline_ms=60000, sampled_after="now"))
    waiting = []
    for _ in range(400):
        waiting.append(link := c.connect(n))
        link.request("POST", "/v1/query", body, {"Authorization": f"Bearer {token}"} if token else {})
        time.sleep(0.03)
        if "\nbracket_shed_total 0" not in c.call(n, "GET", "/metrics")[1]:
            return waiting
    need(False, "the server never ran out of room")


def fed_on_demand(c, delay=lambda: 0):
    """Starts a station whose feed answers each read with 10, after delay() seconds."""
    flags = ["--device-dir", f"{WORK}/devices", "--feed", f"{WORK}/feed.sock"] + ["--credentials", f"{c.site}/yard"] * bool(
        c.site
    )
    spawn("station", BINARY, "station", "--server", ",".join(map(c.field, c.listed)), "--station", "default", *flags)
    link = socket.socket(socket.AF_UNIX)
    need(until(lambda: not link.connect(f"{WORK}/feed.sock"), 10), "the station made no socket")

    def answer(line):
        time.sleep(delay())
        with contextlib.suppress(OSError):
            link.sendall(json.dumps(dict(key=line["read"], value=10, n=line["n"])).encode() + b"\n")

    def program():
        with contextlib.suppress(OSError):
            for line in map(json.loads, link.makefile()):
                if "read" in line:
                    reads.append(line["read"])
                    thread(answer, line)

    reads = []
    thread(program)
    return reads
