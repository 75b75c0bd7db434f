"""A site with credentials at level 2, and DNP3 outstations that keep to IEEE 1815. Run from a checkout's root.

Ports: servers as in known/rigs/cluster_rig.py. Devices use BASE+15 to BASE+19.
"""

import os
import select
import sys

from cluster_rig import *

MASTER = 3
HEADINGS = "id,quantity,min,max,period_ms,read,assume,source\n"


def row(name, source, read="", period_ms=1000, assume="sole_master", quantity=None):
    return f"{name},{quantity or name},0,1000,{period_ms},{read},{assume},{source}\n"


class Site(Cluster):
    def __init__(self, rows, approve=(), servers=(1,)):
        super().__init__("site", servers, secure=True, inventory=write("sensors.csv", HEADINGS + rows))
        self.checked = self.check(*(word for port in approve for word in ("--first-connection", f"127.0.0.1:{port}")))
        self.up()
        self.process = self.station()

    def check(self, *flags):
        command = [BINARY, "check", self.inventory, "--device-dir", f"{WORK}/opcua", *flags]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.stdout + done.stderr

    def look(self, query, accuracy=0, deadline_ms=2000, server=1, **more):
        body = dict(query=query, deadline_ms=deadline_ms, **more) | ({} if accuracy is None else dict(accuracy=accuracy))
        return json.loads(self.call(server, "POST", "/v1/query", body)[1])

    def gives(self, query, value, **more):
        return answered(reply := self.look(query, **more)) and holds(reply, value)


def sealed(block):
    crc = 0
    for byte in block:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0xA6BC if crc & 1 else crc >> 1
    return block + struct.pack("<H", crc ^ 0xFFFF)


def frame(control, to, sender, data=b""):
    header = sealed(struct.pack("<BBBBHH", 5, 0x64, 5 + len(data), control, to, sender))
    return header + b"".join(sealed(data[i : i + 16]) for i in range(0, len(data), 16))


def next_frame(link):
    _, _, length, control, to, sender, _ = struct.unpack("<BBBBHHH", exactly(link, 10))
    data = b"".join(exactly(link, min(left, 16) + 2)[:-2] for left in range(length - 5, 0, -16))
    return control, to, sender, data


class Outstation:
    """points maps a group to {index: value}. variation(group, asked, index) chooses the form of each point in a reply."""

    PACKS = {(30, 1): "<Bi", (30, 2): "<Bh", (30, 3): "<i", (30, 4): "<h", (30, 5): "<Bf",
             (20, 1): "<BI", (20, 2): "<BH", (20, 5): "<I", (20, 6): "<H"}  # fmt: skip

    def __init__(self, address, points, variation=lambda group, asked, index: asked):
        self.address, self.points, self.variation = address, points, variation
        self.segment, self.reads = 0, []

    def encode(self, group, variation, values):
        if (group, variation) == (1, 1):
            return sum(v << i for i, v in enumerate(values)).to_bytes((len(values) + 7) // 8, "little")
        if (group, variation) == (1, 2):
            return bytes(1 | v << 7 for v in values)
        pack = self.PACKS[group, variation]
        return b"".join(struct.pack(pack, 1, v) if pack[1] == "B" else struct.pack(pack, v) for v in values)

    def objects(self, headers):
        objects, errors = b"", 0
        while headers:
            group, asked, qualifier = headers[:3]
            table = self.points.get(group, {})
            if qualifier == 6:
                wanted, headers = sorted(table), headers[3:]
            else:
                form = "<HH" if qualifier == 1 else "<BB"
                first, last = struct.unpack_from(form, headers, 3)
                wanted, headers = range(first, last + 1), headers[3 + struct.calcsize(form) :]
            runs = []
            for index in wanted:
                if index not in table:
                    errors |= 4
                    continue
                variation = self.variation(group, asked or (2 if group == 1 else 1), index)
                if not runs or runs[-1][0] != variation or runs[-1][1] + len(runs[-1][2]) != index:
                    runs.append((variation, index, []))
                runs[-1][2].append(table[index]() if callable(table[index]) else table[index])
            for variation, first, values in runs:
                objects += struct.pack("<BBBHH", group, variation, 1, first, first + len(values) - 1)
                objects += self.encode(group, variation, values)
        return objects, errors

    def reply(self, control, data):
        """Gives the bytes that answer one frame of the master's."""
        if control & 0x4F == 0x49:
            return frame(0x0B, MASTER, self.address)
        if control & 0x4F != 0x44 or data[2] != 1:
            return b""
        objects, errors = self.objects(data[3:])
        if objects:
            self.reads.append(time.time())
        fragment, frames = bytes([0xC0 | data[1] & 15, 0x81, 0, errors]) + objects, b""
        for at in range(0, len(fragment), 249):
            head = self.segment % 64 | 0x40 * (at == 0) | 0x80 * (at + 249 >= len(fragment))
            self.segment += 1
            frames += frame(0x44, MASTER, self.address, bytes([head]) + fragment[at : at + 249])
        return frames


class Port:
    """Outstations on one TCP port. With idle_s, it closes a connection on which nothing has come for so long."""

    def __init__(self, port, *outstations, idle_s=None):
        self.port, self.by_address, self.idle_s, self.closed = port, {o.address: o for o in outstations}, idle_s, 0
        self.listener = listen(port, self.serve)

    def source(self, outstation, kind, index, more=""):
        return f"dnp3://127.0.0.1:{self.port}/{outstation}/{kind}/{index}?master={MASTER}{more}"

    def serve(self, link):
        while select.select([link], [], [], self.idle_s)[0]:
            control, to, _, data = next_frame(link)
            if to in self.by_address:
                self.send(link, self.by_address[to].reply(control, data))
        self.closed += 1

    def send(self, link, data):
        link.sendall(data)


class SerialServer(Port):
    """Outstations on one serial line. What they send goes, at the line's speed, to whichever connection is the newest."""

    def __init__(self, port, *outstations, baud=9600):
        self.link, self.waiting, self.baud = None, [], baud
        super().__init__(port, *outstations)
        thread(self.carry)

    def serve(self, link):
        self.link = link
        super().serve(link)

    def send(self, link, data):
        self.waiting.append(data)

    def carry(self):
        while True:
            if not self.waiting:
                time.sleep(0.002)
                continue
            data, began = self.waiting.pop(0), time.time()
            for at in range(0, len(data), 24):
                part = data[at : at + 24]
                time.sleep(max(0, began + (at + len(part)) * 10 / self.baud - time.time()))
                try:
                    self.link.sendall(part)
                except OSError:
                    pass
