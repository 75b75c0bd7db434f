"""full_rig with a relay that gives each of two parts of the field a line of its own. Ports: BASE..BASE+24. Needs known/rigs on PYTHONPATH."""

import heapq
import itertools
import random
from full_rig import *

RATE, DELAY, JITTER, STALL_UP, STALL_DOWN, UP, DOWN, MESSAGES, DOWN_DELAY, QUEUE = range(10)


def relay(lines):
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    chooser, queues, frees = selectors.DefaultSelector(), {}, [0, 0]
    for part in 0, 1:
        for n in 1, 2, 3:
            chooser.register(
                socket.create_server(("127.0.0.1", BASE + 14 + 5 * part + n), backlog=512), 1, ("listen", BASE + 4 + n, part)
            )
    while os.getppid() == ME:
        for key, _ in chooser.select(0.001):
            kind, other, part = key.data
            line, now = lines[part], time.monotonic()
            if kind == "listen":
                near = key.fileobj.accept()[0]
                try:
                    far = socket.create_connection(("127.0.0.1", other))
                except OSError:
                    near.close()
                    continue
                for a, b, way in (near, far, "up"), (far, near, "down"):
                    a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    chooser.register(a, 1, (way, b, part))
                continue
            try:
                data = key.fileobj.recv(65536)
            except OSError:
                data = b""
            if not data:
                chooser.unregister(key.fileobj)
            line[UP if kind == "up" else DOWN] += len(data)
            line[MESSAGES] += 1
            if kind == "up":
                now = max(now, line[STALL_UP])
                if line[RATE]:
                    now = frees[part] = max(now, frees[part]) + len(data) / line[RATE]
                    line[QUEUE] = now - time.monotonic()
            else:
                now = max(now, line[STALL_DOWN]) + line[DOWN_DELAY]
            queues.setdefault(other, collections.deque()).append((now + line[DELAY] + line[JITTER] * random.random(), data))
        now = time.monotonic()
        for to, queue in list(queues.items()):
            while queue and queue[0][0] <= now:
                data = queue.popleft()[1]
                try:
                    to.sendall(data) if data else to.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass
            if not queue:
                del queues[to]


class Uneven(Site):
    def __init__(self, workload, field_binary=BINARY, **more):
        self.lines, self.field_binary = [FORK.RawArray("d", 10) for _ in "ab"], field_binary
        FORK.Process(target=relay, args=(self.lines,), daemon=True).start()
        self.notes = {}
        super().__init__("site", workload, **more)

    def field(self, part=1, parts=1, processes=20):
        servers = ",".join(f"127.0.0.1:{BASE + 9 + 5 * part + n}" for n in self.numbers)
        self.fields[part] = spawn(
            f"field{part}",
            self.field_binary,
            "simulate",
            "--workload",
            self.workload,
            "--server",
            servers,
            "--start-at",
            self.zero * 1000,
            "--part",
            f"{part}/{parts}",
            "--processes",
            processes // parts,
            "--totals",
            f"{WORK}/{part}.totals",
        )

    def set(self, what, value):
        for line in self.lines:
            line[what] = value

    def total(self, what):
        return sum(line[what] for line in self.lines)
