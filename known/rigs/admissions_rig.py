"""Shared parts of the cases about admitted bugs. It builds on the rigs in known/rigs, so run the cases from the project's root.

Ports: as in cluster_rig. Slow links take BASE+15 to BASE+19.
"""

from admitted_rig import *

now = time.monotonic


class Machine(Clock):
    """Several processes on one clock, which can stand still as a paused virtual machine's does."""

    def stop(self, processes, seconds, clock_stops=True):
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        for process in processes:
            os.waitpid(process.pid, os.WUNTRACED)
        time.sleep(seconds)
        self.lost += int(seconds * 1e9) * clock_stops
        os.pwrite(self.file.fileno(), struct.pack("q", self.lost), 0)
        for process in processes:
            process.send_signal(signal.SIGCONT)


def carry(source, sink, delay):
    """Copies bytes, each delay() seconds late. Those that are on their way when the source dies are lost, as in a loss of power."""
    waiting, dead = queue.Queue(), threading.Event()

    def take():
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                waiting.put((now() + delay(), data))
        dead.set()
        waiting.put(None)

    thread(take)
    with contextlib.suppress(OSError):
        while (item := waiting.get()) and not dead.wait(max(0, item[0] - now())):
            sink.sendall(item[1])
        sink.shutdown(socket.SHUT_RDWR)


def relay(near, port, forth, back):
    with socket.create_connection(("127.0.0.1", port)) as far:
        far.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        thread(carry, far, near, back)
        carry(near, far, forth)


class SlowLink:
    """A TCP relay. What it carries back to the caller takes `back` seconds."""

    def __init__(self, port, to):
        self.back, self.address = 0.0, f"127.0.0.1:{port}"
        listen(port, lambda near: relay(near, to, lambda: 0, lambda: self.back))


class FarSite(Site):
    """Its servers are `delay` seconds apart, each way."""

    def __init__(self, name, csv, delay, **more):
        super().__init__(name, csv, relayed=True, **more)
        self.delay = delay

    def _relay(self, link, to):
        relay(link, BASE + 9 + to, lambda: self.delay, lambda: self.delay)


def fed_rows(*keys, period_ms=1000, facts=""):
    rows = (f"{key},{key},0,100,{period_ms},feed://{key}?heartbeat_ms=60000,{facts}\n" for key in keys)
    return "id,quantity,min,max,period_ms,source,assume\n" + "".join(rows)


def feeding_station(site, servers, *flags, wrap=()):
    """Returns the process, and a program's connection to its feed."""
    path = f"{WORK}/{site.name}.sock"
    argv = ["--server", servers, "--station", "default", "--device-dir", f"{WORK}/{site.name}-devices", "--feed", path, *flags]
    argv += ["--credentials", f"{site.site}/yard"] if site.site else []
    site.fields.append(spawn(f"{site.name}-station", *wrap, BINARY, "station", *argv))
    return site.fields[-1], feed_socket(path)


def await_feed(site, n, program, key, value, seconds=40, deadline_ms=1000):
    """Writes a value until it is answered."""

    def shown():
        send(program, key=key, value=value)
        return answered(r := site.query(n, f"sum({key})", 0, deadline_ms)) and holds(r, value)

    need(until(shown, seconds, 0.3), f"{key} was never answered as {value}")


def replies_for(site, n, key, seconds, gap=0.25, deadline_ms=1000):
    """Exact sums of one sensor, as (seconds since the first was sent, reply)."""
    began, replies = now(), []
    while (sent := now() - began) < seconds:
        replies.append((sent, site.query(n, f"sum({key})", 0, deadline_ms)))
        time.sleep(gap)
    return replies


def missing(replies, truth):
    return [(at, r) for at, r in replies if "high" in r and not holds(r, truth)]
