"""Threads that never end.

OpenSSL cleans up after a thread under a lock of its own, once Python has let go of it.
No fork can wait for that.
"""

import queue
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from . import _forks

T = TypeVar("T")
_Inbox = queue.SimpleQueue[Callable[[], None]]
_process = _forks.process()
_idle: deque[_Inbox] = deque()


def start(job: Callable[[], None]) -> None:
    """Runs a job at once, on a new thread only if all are busy."""
    global _process
    if _process != _forks.process():
        _idle.clear()  # they stayed with the parent
        _process = _forks.process()
    try:
        inbox = _idle.pop()
    except IndexError:
        inbox = _Inbox()
        threading.Thread(target=_serve, args=(inbox,), name="bracket", daemon=True).start()
    inbox.put(job)


def call(job: Callable[[], T]) -> T:
    """Waits for a job that the caller's own thread must not do, since that may end."""
    result: Future[T] = Future()

    def run() -> None:
        try:
            result.set_result(job())
        except Exception as error:
            result.set_exception(error)

    start(run)
    return result.result()


def _serve(inbox: _Inbox) -> None:
    while True:
        inbox.get()()
        _idle.append(inbox)
