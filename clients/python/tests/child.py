"""Forks that cannot hang a test."""

import os
import signal
from collections.abc import Callable


def in_child(job: Callable[[], bool]) -> bool:
    """Whether the job returns True in a forked process, within half a minute."""
    if not (child := os.fork()):
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(30)
            os._exit(not job())
        finally:
            os._exit(2)
    return os.waitpid(child, 0)[1] == 0
