"""Times the many-night settlement beside the main job, on the same generated nights.

    many_nights.py DIR --events 1e6 --nights 60             bills that many nights
    many_nights.py DIR --events 4e7 --nights 66 --compare   goes on, and runs the main job in turn

Each job has a cluster of its own under DIR. `--check` compares each run with the reference.
"""

import argparse
import json
import os
import shutil
import subprocess
from contextlib import ExitStack
from datetime import date, timedelta
from pathlib import Path
from typing import Any

HOME = Path(__file__).resolve().parent.parent
JOBS = {"many": "many-nights.sql", "main": "settlement.sql"}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--reckon", type=Path, default=HOME / "bin/reckon")
    parser.add_argument("--events", default="4e7")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--worker-memory", default="1500m")
    parser.add_argument("--nights", type=int, default=60)
    parser.add_argument("--compare", action="store_true")
    parser.add_argument("--check", action="store_true")
    options = parser.parse_args()
    folder: Path = options.folder.resolve()
    os.environ["XDG_DATA_HOME"] = str(folder)
    examples = options.reckon.resolve().parent.parent / "examples/settlement"

    def reckon(*arguments: object) -> dict[str, Any]:
        words = [str(word) for word in (options.reckon, *arguments, "--json")]
        done = subprocess.run(words, capture_output=True, text=True)
        if done.returncode != 0:
            raise RuntimeError(f"{words}: {done.stdout} {done.stderr}")
        return dict(json.loads(done.stdout))

    jobs = list(JOBS) if options.compare else ["many"]
    checked = jobs if options.check else []
    with ExitStack() as stack:
        for job in jobs:
            stack.callback(reckon, "cluster", "stop", "--dir", folder / job)
            size = ["--workers", 4, "--slots", 2, "--worker-memory", options.worker_memory]
            reckon("cluster", "start", "--dir", folder / job, *size)
        for night in range(len(list(folder.glob("many/warehouse/night-*"))), options.nights):
            day = date(2027, 1, 4) + timedelta(night)
            shutil.rmtree(folder / "input", ignore_errors=True)
            events = ["--events", options.events, "--seed", options.seed]
            reckon("generate", folder / "input", *events, "--rising-ids", "--day", day)
            given = ["--input", folder / "input", "--set", f"day={day}"]
            for job in checked:
                ends = reckon("status", "--cluster", folder / job)["series"]
                expected = folder / f"expected-{job}"
                shutil.rmtree(expected, ignore_errors=True)
                earlier = ["--warehouse", folder / job / "warehouse", "--out", expected]
                last = [f"--last={name}={end}" for name, end in ends.items()]
                reckon("reference", examples / JOBS[job], *given, *earlier, *last)
            for job in jobs[:: 1 if night % 2 else -1]:
                where = ["--cluster", folder / job, "--key", f"night-{day}"]
                run = reckon("run", examples / JOBS[job], *given, *where)
                figures = {
                    name: run[name] for name in ("seconds", "task_seconds", "tasks", "waits")
                }
                print(night + 1, job, figures, flush=True)
            for job in checked:
                output = folder / job / f"warehouse/night-{day}"
                print(night + 1, job, reckon("compare", folder / f"expected-{job}", output))


if __name__ == "__main__":
    main()
