"""One server, one station, a real Mosquitto, and a small MQTT client that can write Sparkplug B.

Ports: those of rig, with the broker at BASE+3.
"""

import csv
import io
from rig import *

BROKER = BASE + 3
MOSQUITTO = shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin")


def until(condition, seconds, gap=0.1):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if found := condition():
                return found
        except OSError:
            pass
        time.sleep(gap)


def mosquitto(port=BROKER, more=""):
    need(MOSQUITTO, "Mosquitto is not installed")
    with open(f"{WORK}/m{port}.conf", "w") as f:
        f.write(
            f"user {os.environ.get('USER', 'root')}\nlistener {port} 127.0.0.1\nallow_anonymous true\nset_tcp_nodelay true\n{more}"
        )
    broker = spawn(f"broker{port}", MOSQUITTO, "-c", f.name)
    need(until(lambda: socket.create_connection(("127.0.0.1", port)).close() or True, 5), "Mosquitto did not start")
    return broker


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def sized(tag, body):
    return bytes([tag]) + varint(len(body)) + body


def whole(field, n):
    return b"" if n is None else bytes([field << 3]) + varint(n)


def text(s):
    s = s.encode() if isinstance(s, str) else s
    return struct.pack(">H", len(s)) + s


def ms():
    return int(time.time() * 1000)


def double(value):
    return whole(4, 10) + b"\x69" + struct.pack("<d", value)


def metric(name, value, stamp=ms, alias=None):
    """value is a number, or the encoded type and value."""
    value = value if isinstance(value, bytes) else double(value)
    return sized(0x12, (sized(0x0A, name.encode()) if name else b"") + whole(2, alias) + whole(3, stamp()) + value)


def bd_seq(n, stamp=ms):
    return metric("bdSeq", whole(4, 4) + whole(11, n), stamp)


def packet(link):
    kind, length, shift = exactly(link, 1)[0], 0, 0
    while (byte := exactly(link, 1)[0]) & 128:
        length, shift = length | (byte & 127) << shift, shift + 7
    return kind, exactly(link, length | byte << shift)


class Client:
    def __init__(self, name, will=None, topic=None, heard=None, port=BROKER):
        self.link, self.lock = socket.create_connection(("127.0.0.1", port)), threading.RLock()
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        rest = text(name) + (text(will[0]) + text(will[1]) if will else b"")
        self.link.sendall(sized(0x10, text("MQTT") + bytes([4, 6 if will else 2, 2, 0]) + rest))
        packet(self.link)
        if topic:
            self.link.sendall(sized(0x82, b"\0\1" + text(topic) + b"\0"))
            packet(self.link)
            thread(self._listen, heard)

    def _listen(self, heard):
        try:
            while True:
                heard(packet(self.link)[1])
        except OSError:
            pass

    def publish(self, topic, payload, retain=False):
        if not isinstance(payload, bytes):
            payload = (payload if isinstance(payload, str) else json.dumps(payload)).encode()
        with self.lock:
            self.link.sendall(sized(0x30 | retain, text(topic) + payload))

    def die(self):
        self.link.shutdown(socket.SHUT_RDWR)


class Node(Client):
    """An edge node of the group g. It calls birth(node) whenever it is asked for one."""

    def __init__(self, name, birth, will=None, number=lambda seq: seq, port=BROKER):
        self.name, self.birth, self.number, self.seq, self.asked = name, birth, number, 0, 0
        will = f"spBv1.0/g/NDEATH/{name}", bd_seq(0) if will is None else will
        super().__init__(name, will, f"spBv1.0/g/NCMD/{name}", self._obey, port)

    def _obey(self, _):
        with self.lock:
            self.asked += 1
            self.birth(self)

    def send(self, kind, *metrics, device=""):
        with self.lock:
            self.seq = 0 if kind == "NBIRTH" else (self.seq + 1) % 256
            topic = f"spBv1.0/g/{kind}/{self.name}" + (device and "/" + device)
            self.publish(topic, whole(1, ms()) + b"".join(metrics) + whole(3, self.number(self.seq)))


def every(seconds, f):
    def loop():
        try:
            while True:
                time.sleep(seconds)
                f()
        except OSError:
            pass

    thread(loop)


def plain(topic, options="", port=BROKER):
    return f"mqtt://127.0.0.1:{port}/{topic}?{options}{options and '&'}security=none"


def sparkplug(path, name="Load", heartbeat=4000, more="", port=BROKER):
    return f"sparkplug://127.0.0.1:{port}/g/{path}?metric={name}&deadband=0&heartbeat_ms={heartbeat}&security=none{more}"


def inventory(sources, least=0, most=1000):
    out = io.StringIO()
    csv.writer(out).writerows(
        [("id", "quantity", "min", "max", "source"), *((k, "load", least, most, s) for k, s in sources.items())]
    )
    return out.getvalue()


def look(sensor, **more):
    return ask(f'max(load{{id="{sensor}"}})', accuracy=0, deadline_ms=500, **more)


def shows(sensor, value, seconds=10):
    return until(lambda: answered(r := look(sensor)) and holds(r, value), seconds)


def unknown(sensor, seconds=5):
    return until(lambda: look(sensor).get("status") not in (None, "answer"), seconds)


def command(*words):
    done = subprocess.run([BINARY, *words, "--server", f"127.0.0.1:{BASE}"], capture_output=True, text=True)
    return done.returncode, (done.stdout + done.stderr).strip()


def odd_broker(port, change):
    """Stands in front of Mosquitto. change(retained, topic) gives both anew for each message that it delivers."""

    def serve(link):
        with socket.create_connection(("127.0.0.1", BROKER)) as onward:
            onward.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

            def deliver():
                kind, body = packet(onward)
                if kind >> 4 == 3:
                    end = 2 + int.from_bytes(body[:2], "big")
                    retained, topic = change(kind & 1, body[2:end])
                    kind, body = 0x30 | retained, text(topic) + body[end:]
                link.sendall(sized(kind, body))

            every(0, deliver)
            while data := link.recv(65536):
                onward.sendall(data)

    listen(port, serve)
    return port


def checked(sources):
    """What `bracket check` says of each sensor, and under "advice" the rest."""
    said = {"advice": ""}
    for line in check(inventory(sources)).splitlines():
        if (name := line.split(" ")[0]) in sources:
            said[name] = line.split(" ms ", 1)[-1].strip()
        else:
            said["advice"] += line + " "
    return said
