"""What a fork must wait for, and how a child knows that it is one.

C libraries have their own locks. One that another thread holds at a fork is never released in the child.
"""

import contextlib
import math
import os
import threading
import time
from collections.abc import Iterator

_forks = 0
_entry = threading.RLock()
# The threads that hold forks off, and until when.
_holders: dict[int, float] = {}


def process() -> tuple[int, int]:
    """Differs from every ancestor's. Process ids are used again, and a fork from C may go uncounted."""
    return os.getpid(), _forks


@contextlib.contextmanager
def held_off(longest: float = math.inf) -> Iterator[None]:
    """Any number of threads may be inside. A fork waits until each has left, or has had its seconds."""
    with _entry:
        _holders[threading.get_ident()] = time.monotonic() + longest
    try:
        yield
    finally:
        _holders.pop(threading.get_ident(), None)


def _before() -> None:
    _entry.acquire()
    own = threading.get_ident()
    while any(until > time.monotonic() for thread, until in _holders.copy().items() if thread != own):
        time.sleep(0.0002)


def _in_child() -> None:
    global _forks, _entry
    _forks, _entry = _forks + 1, threading.RLock()
    _holders.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before, after_in_parent=lambda: _entry.release(), after_in_child=_in_child)
