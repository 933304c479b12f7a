"""The command line of the peers that run within Python's own process."""

import argparse
import os
import time
from collections.abc import Callable
from pathlib import Path


def main(run: Callable[[Path, str], None], description: str | None) -> None:
    """Time `run(out, day)`, with the input as the working directory."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("input", type=Path)
    parser.add_argument("out", type=Path, help="gets one folder for each run")
    parser.add_argument("--day", default="2027-01-04")
    parser.add_argument("--runs", type=int, default=1, help="in one process")
    args = parser.parse_args()

    out = args.out.resolve()
    os.chdir(args.input)
    for number in range(1, args.runs + 1):
        start, cpu = time.perf_counter(), time.process_time()
        run(out / f"run-{number}", args.day)
        wall, cpu = time.perf_counter() - start, time.process_time() - cpu
        print(f"run-{number}: {wall:.2f} s, {cpu:.1f} CPU s", flush=True)
