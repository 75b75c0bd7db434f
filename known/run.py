#!/usr/bin/env python3
"""Runs the cases that show open bugs. Each is expected to fail, so one that holds fails this run.

From the project's root: known/run.py dist/bracket [CASE...]
A case in known/mended must hold instead, every time that it is tried.
Some cases need the last release. That is built from git, unless OLD_BRACKET names a build of it.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PORTS_EACH = 20
SECONDS_EACH = 200
# A case must hold this often in a row before its bug is taken to be gone.
TRIES = 3
SOMETIMES = "# Shows its bug only now and then."
LAST_RELEASE = "d92c87f0"


def build_last_release(folder: Path) -> Path | None:
    """Returns None if the history lacks it, as that of a shallow clone does."""
    source = subprocess.run(["git", "archive", LAST_RELEASE], cwd=HERE.parent, capture_output=True, check=False)
    if source.returncode != 0:
        return None
    subprocess.run(["tar", "-x"], cwd=folder, input=source.stdout, check=True)
    subprocess.run(["go", "build", "-buildvcs=false", "-trimpath", "-o", "old-bracket", "./cmd/bracket"], cwd=folder, check=True)
    return folder / "old-bracket"


def runnable(cases: list[Path], folder: Path) -> list[Path]:
    """Sets OLD_BRACKET if some case needs it, or leaves those cases out."""
    needy = [case for case in cases if "OLD_BRACKET" in case.read_text()]
    if not needy or os.environ.get("OLD_BRACKET"):
        return cases
    if old := build_last_release(folder):
        os.environ["OLD_BRACKET"] = str(old)
        return cases
    for case in needy:
        print(
            f"{case.stem}: SKIPPED: git has no commit {LAST_RELEASE}. Fetch it, or name a build of it in OLD_BRACKET.", flush=True
        )
    return [case for case in cases if case not in needy]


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


def surprise(case: Path, binary: Path, port: int) -> str | None:
    """Returns how the case differs from what is expected of it, if it does."""
    mended = case.resolve().is_relative_to(HERE / "mended")
    for _ in range(TRIES):
        said = outcome(case, binary, port)
        print(f"{case.stem}: {said}", flush=True)
        if not said.startswith("HELD") or SOMETIMES in case.read_text():
            return f"{case.stem} no longer holds." if mended else None
    return None if mended else f"{case.stem} now holds. Remove it, and its known issue."


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("cases", type=Path, nargs="*", default=sorted(HERE.glob("*.case")))
    parser.add_argument("--port", type=int, default=19000, help=f"the first; each case takes {PORTS_EACH}")
    parser.add_argument("--jobs", type=int, default=max(3, len(os.sched_getaffinity(0)) // 4), help="cases mostly wait")
    args = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(args.jobs) as pool:
        cases = runnable(args.cases, Path(folder))
        runs = [pool.submit(surprise, case, args.binary.resolve(), args.port + i * PORTS_EACH) for i, case in enumerate(cases)]
    if surprises := [text for run in runs if (text := run.result())]:
        sys.exit("\n".join(surprises))


if __name__ == "__main__":
    main()
