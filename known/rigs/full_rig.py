"""Each server's --data is a small tmpfs in this case's own mount namespace, so a full disk is a real ENOSPC and outlasts a restart."""

import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv])
from cluster_rig import *

_mounted = []
atexit.register(lambda: [subprocess.run(["umount", "-l", path]) for path in _mounted])


def site(name, **more):
    """Three servers and a station whose one meter reads 10."""
    c = Cluster(name, inventory=write("first.csv", meters("a", port=BASE + 4)), **more)
    for n in c.listed:
        os.mkdir(c.disk(n))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "none", c.disk(n)], check=True)
        _mounted.append(c.disk(n))
    c.up()
    c.field_process = c.station()
    need(until(lambda: answers(c, 1), 15), "the meter was not read")
    return c


def answers(c, n):
    return answered(c.ask(n, "sum(load)"))


def fill(c, *numbers):
    for n in numbers:
        with open(f"{c.disk(n)}/filler", "wb", buffering=0) as f:
            f.write(bytes(5 << 20))


def make_room(c, *numbers):
    for n in numbers:
        os.remove(f"{c.disk(n)}/filler")


def end(c):
    c.field_process.kill()
    c.close()


serve_meters(BASE + 4)
