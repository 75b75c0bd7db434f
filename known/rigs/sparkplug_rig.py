"""Starts a site that reads one Sparkplug metric, and plays its broker."""

import queue

from cluster_rig import *

subscribed = queue.Queue()


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def sized(tag, body):
    return bytes([tag]) + varint(len(body)) + body


def whole(field, n):
    return bytes([field << 3]) + varint(n)


def broker(link):
    while True:
        kind, length = exactly(link, 2)  # All that the station sends here is short.
        body = exactly(link, length)
        link.sendall({0x10: sized(0x20, b"\0\0"), 0x82: sized(0x90, body[:2] + b"\0"), 0xC0: sized(0xD0, b"")}.get(kind, b""))
        if kind == 0x82:
            subscribed.put(link)


def publish(kind, seq, name, value, ahead=0, device="", pause=0.3):
    stamp = int((time.time() + ahead) * 1000)
    metric = sized(0x0A, name) + whole(3, stamp) + whole(4, 10) + b"\x69" + struct.pack("<d", value)
    packet = sized(0x30, sized(0, f"spBv1.0/g/{kind}/n{device}".encode()) + sized(0x12, metric) + whole(3, seq))
    station_link.sendall(packet)
    time.sleep(pause)
    return packet


def look():
    return json.loads(c.call(1, "POST", "/v1/query", {"query": "max(v)", "accuracy": 0, "deadline_ms": 600})[1])


listen(BASE + 15, broker)
source = f"sparkplug://127.0.0.1:{BASE + 15}/g/n?metric=a&deadband=0&heartbeat_ms=4000&security=none"
c = Cluster("c", (1, 2, 3), inventory=write("i.csv", f"id,station,quantity,min,max,period_ms,source\na,x,v,0,100,250,{source}\n"))
c.up()
spawn("f", BINARY, "station", "--server", ",".join(map(c.field, c.listed)), "--station", "x", "--device-dir", f"{WORK}/f.d")
station_link = subscribed.get(timeout=30)
time.sleep(4)
