#!/usr/bin/env python3
"""Runs the cases that show open bugs. Each is expected to fail, so one that holds fails this run.

From the project's root: known/run.py dist/bracket [CASE...]
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PORTS_EACH = 20
SECONDS_EACH = 200
# A case must hold this often in a row before its bug is taken to be gone.
TRIES = 3
SOMETIMES = "# Shows its bug only now and then."


def outcome(case: Path, binary: Path, port: int) -> str:
    """Returns the case's last line, which begins with HELD or FAILED unless it proved nothing."""
    environment = os.environ | {"PYTHONPATH": str(HERE / "rigs"), "PYTHONDONTWRITEBYTECODE": "1"}
    command = [sys.executable, str(case), str(binary), str(port)]
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
    ) as child:
        try:
            output = child.communicate(timeout=SECONDS_EACH)[0]
        except subprocess.TimeoutExpired:
            output = f"INCONCLUSIVE: no result in {SECONDS_EACH} s"
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
    return output.strip().rpartition("\n")[2]


def seems_fixed(case: Path, binary: Path, port: int) -> bool:
    for _ in range(TRIES):
        said = outcome(case, binary, port)
        print(f"{case.stem}: {said}", flush=True)
        if not said.startswith("HELD") or SOMETIMES in case.read_text():
            return False
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("cases", type=Path, nargs="*", default=sorted(HERE.glob("*.case")))
    parser.add_argument("--port", type=int, default=19000, help=f"the first; each case takes {PORTS_EACH}")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    args = parser.parse_intermixed_args()
    with ThreadPoolExecutor(args.jobs) as pool:
        runs = {
            case.stem: pool.submit(seems_fixed, case, args.binary.resolve(), args.port + i * PORTS_EACH)
            for i, case in enumerate(args.cases)
        }
    if fixed := [name for name, run in runs.items() if run.result()]:
        sys.exit(f"These cases now hold. Remove them, and their known issues: {', '.join(fixed)}")


if __name__ == "__main__":
    main()
