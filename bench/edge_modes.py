"""Times the settlement in each edge mode on a local cluster whose workers are killed at random.

A round runs every mode once, in a rotating order, under the same schedule of kills. `auto` is
told no failure rate. Round 0 warms the cluster up and is not counted. Every output is
compared with the reference. The arguments after `--` go to `reckon run` and `reckon explain`.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HOME = Path(__file__).resolve().parent.parent
SETTLEMENT = HOME / "examples/settlement"
MODES = ["stream", "keep", "durable", "auto"]
Gap = Callable[[random.Random], float]


def reckon(*arguments: object) -> dict[str, Any]:
    command = [str(word) for word in (HOME / "bin/reckon", *arguments, "--json")]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{command}: {done.stdout} {done.stderr}")
    return dict(json.loads(done.stdout))


@dataclass
class Cluster:
    folder: Path
    options: argparse.Namespace
    runs: int = 0
    checks_calm_runs: bool = True

    def start_missing(self) -> None:
        size = ["--workers", self.options.workers, "--worker-memory", self.options.worker_memory]
        reckon("cluster", "start", "--dir", self.folder, "--slots", 1, *size)

    def call(self, command: str, *more: object) -> dict[str, Any]:
        night = ["--input", self.options.input, "--set", "day=2027-01-04", *self.options.more]
        pipeline = SETTLEMENT / "settlement.sql"
        return reckon(command, pipeline, "--cluster", self.folder, *night, *more)

    def replace(self, worker: int) -> bool:
        """Starts it again by its own command line, since `cluster start` would wait for it."""
        pid_file = self.folder / f"pids/worker-{worker}"
        process = Path("/proc", pid_file.read_text().strip())
        command = (process / "cmdline").read_text().split("\0")[:-1]
        if str(self.folder / f"nodes/worker-{worker}") not in command:
            return False
        os.kill(int(process.name), signal.SIGKILL)
        with suppress(FileNotFoundError, ProcessLookupError):
            while len(list((process / "task").iterdir())) > 1:
                time.sleep(0.01)
        with (self.folder / f"logs/worker-{worker}.log").open("a") as log:
            pid_file.write_text(str(subprocess.Popen(command, stdout=log, stderr=log).pid))
        return True

    def settle(self, mode: str, gap: Gap, seed: int) -> tuple[dict[str, Any], int]:
        """Returns the run and the number of kills. A gap includes the time that a kill takes."""
        replaces = [f"--replaces=run-{self.runs - 1}"] if self.runs else []
        dice = random.Random(self.options.seed + seed)
        kills = 0
        with ThreadPoolExecutor() as pool:
            run = pool.submit(
                self.call, "run", f"--key=run-{self.runs}", "--edges", mode, *replaces
            )
            due = time.monotonic() + gap(dice)
            while wait([run], max(0, due - time.monotonic())).not_done:
                kills += self.replace(dice.randint(1, self.options.workers))
                due += gap(dice)
        if kills or self.checks_calm_runs:
            self.check(run.result()["output"])
        if self.runs:
            reckon("retire", f"run-{self.runs - 1}", "--cluster", self.folder)
        self.runs += 1
        return run.result(), kills

    def check(self, output: str) -> None:
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            shifted = ["--set", f"earlier_runs={self.runs}", "--out", f"{scratch}/out"]
            renumber = SETTLEMENT / "night/renumber.sql"
            reckon("reference", renumber, "--input", self.options.expected, *shifted)
            reckon("compare", f"{scratch}/out", output)


def compare_modes(cluster: Cluster, mean_gap: float) -> None:
    seconds: dict[str, list[float]] = {mode: [] for mode in MODES}
    for round_ in range(cluster.options.rounds + 1):
        for mode in MODES[round_ % 4 :] + MODES[: round_ % 4]:
            cluster.start_missing()
            if mode == "auto":
                plan = cluster.call("explain")
                costs = ", ".join(f"{cost['name']} {cost['value']:.3g}" for cost in plan["costs"])
                print("  plan", "".join(edge["mode"][0] for edge in plan["edges"]), costs)
            run, kills = cluster.settle(mode, lambda dice: dice.expovariate(1 / mean_gap), round_)
            print(
                f"  round {round_} {mode}: {run['seconds']:.1f} s, {kills} kills,",
                f"{run['redone_seconds']:.1f} s redone, load {os.getloadavg()[0]:.0f}",
                flush=True,
            )
            if round_ > 0:
                seconds[mode].append(run["seconds"])
    for mode, times in seconds.items():
        error = statistics.stdev(times) / len(times) ** 0.5
        print(
            f"a kill every {mean_gap:g} s, {mode}:",
            f"{statistics.mean(times):.2f} ± {error:.2f} s, worst {max(times):.1f}",
            flush=True,
        )


@contextmanager
def fresh_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        os.environ["XDG_DATA_HOME"] = folder
        cluster = Cluster(Path(folder, "cluster"), options)
        try:
            yield cluster
        finally:
            reckon("cluster", "stop", "--dir", cluster.folder)


def shared_options(description: str | None, workers: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--input", required=True, help="from `reckon generate`")
    parser.add_argument("--expected", required=True, help="from `reckon reference`")
    parser.add_argument("--workers", type=int, default=workers)
    parser.add_argument("--worker-memory", default="900m")
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--seed", type=int, default=0, help="of the first round's kills")
    parser.add_argument("more", nargs="*")
    return parser


def main() -> None:
    parser = shared_options(__doc__, workers=6)
    parser.add_argument("--gaps", required=True, type=float, nargs="+", help="mean seconds")
    options = parser.parse_args()
    for mean_gap in options.gaps:
        with fresh_cluster(options) as cluster:
            compare_modes(cluster, mean_gap)


if __name__ == "__main__":
    main()
