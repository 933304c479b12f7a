#!/usr/bin/env python3
"""Time work that is far larger than memory on Reckon and on one DuckDB in turn, and check its rows.

Both engines get the cores that this process may use, and the same limit of memory. The parts:

  wide    each case of wide-rows beside DuckDB
  growth  the same cases with a quarter of the rows, on Reckon
  loss    wide-rows/chain in each mode of edges, calm and with one of three workers killed
  hard    the hard night with little memory and with plenty
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import duckdb
from engines import CORES, HOME, Case, Cluster, Timing, digest, on_duckdb, room, select, started
from usage import processes_naming

PARTS = ["wide", "growth", "loss", "hard"]
SLOTS = 4
WORKERS = max(1, CORES // SLOTS)
TIMEOUT_SECONDS = 900
PLENTY = "24GB"


def median(timings: list[Timing]) -> float:
    return float(statistics.median(timing.seconds for timing in timings))


def describe(timings: list[Timing]) -> str:
    seconds = " ".join(f"{timing.seconds:.1f}" for timing in timings)
    cpu = statistics.median(timing.usage.cpu_seconds for timing in timings)
    return f"{seconds} s, {cpu:.0f} CPU s, {room(timings)}"


@dataclass
class Bench:
    args: argparse.Namespace
    scratch: Path
    digests: dict[tuple[str, Path], object] = field(default_factory=dict)
    medians: dict[str, float] = field(default_factory=dict)

    def cases(self, names: list[str], share: float) -> list[Case]:
        names = [f"wide-rows/{name}" for name in names]
        scale = round(share * self.args.scale, 3)
        return list(select(names, self.args.folder.resolve(), scale, self.scratch))

    def duckdb(self, case: Case, memory: str) -> Timing:
        """In a new process, whose peak of memory is then its own."""
        with ProcessPoolExecutor(1, get_context("spawn")) as process:
            timing = process.submit(on_duckdb, case, memory, self.scratch).result()
        self.digests[case.name, case.data] = digest(timing.rows, self.scratch)
        Path(timing.rows).unlink()
        return timing

    def reckon(self, cluster: Cluster, case: Case, *options: str) -> Timing:
        if (case.name, case.data) not in self.digests:
            self.duckdb(case, PLENTY)
        timing = cluster.run(case, self.scratch, TIMEOUT_SECONDS, *options)
        if digest(timing.rows, self.scratch) != self.digests[case.name, case.data]:
            sys.exit(f"{case.name}: Reckon's rows differ from DuckDB's")
        for file in Path(timing.rows).parent.glob("*.parquet"):
            file.unlink()
        return timing

    def size(self, workers: int = WORKERS, slots: int = SLOTS) -> list[str]:
        memory = f"{self.args.worker_mib}m"
        return ["--workers", str(workers), "--slots", str(slots), "--worker-memory", memory]

    def wide(self) -> None:
        memory = f"{WORKERS * self.args.worker_mib}MiB"
        cases = self.cases(self.args.cases, 1)
        totals = [0.0, 0.0]
        print(f"{CORES} cores and {memory} for each engine. Targets: 1.3 each, 1.0 in total.")
        with started(self.args.launcher, None, self.size(), self.scratch) as cluster:
            for case in cases:
                ours: list[Timing] = []
                theirs: list[Timing] = []
                for done in range(self.args.passes):
                    try:
                        theirs += [self.duckdb(case, memory)] if len(theirs) == done else []
                    except duckdb.OutOfMemoryException:
                        print(f"{case.name:18} DuckDB ran out of memory")
                    ours.append(self.reckon(cluster, case))
                self.medians[case.name] = median(ours)
                found = analysis(cluster, ours[-1])
                sent = sum(edge["bytes"] for edge in found["edges"])
                # Linux counts no bytes that are written to a folder in memory.
                written = [timing.usage.written_bytes for timing in ours]
                writes = max(found["scratch"]["written_bytes"], *written) / sent
                print(f"{case.name:18} Reckon {describe(ours)}")
                print(f"{'':18} {sent / 1e9:.2f} GB exchanged, written {writes:.2f} times")
                if theirs:
                    totals = [totals[0] + median(ours), totals[1] + median(theirs)]
                    print(f"{'':18} DuckDB {describe(theirs)}")
                    print(f"{'':18} {median(ours) / median(theirs):.2f} times DuckDB's time")
        print(
            f"Of the cases that both finished: Reckon {totals[0]:.1f} s, DuckDB {totals[1]:.1f} s"
        )

    def growth(self) -> None:
        print("A quarter of the rows. Target: all of them take at most 5 times as long.")
        cases = self.cases(self.args.cases, 0.25)
        with started(self.args.launcher, None, self.size(), self.scratch) as cluster:
            for case in cases:
                ours = [self.reckon(cluster, case) for _ in range(self.args.passes)]
                whole = self.medians.get(case.name)
                factor = f"; {whole / median(ours):.1f} times" if whole else ""
                print(f"{case.name:18} Reckon {describe(ours)}{factor}")

    def loss(self) -> None:
        print(
            "A quarter of the rows on three workers, of which one is killed at 55% of a calm run."
        )
        (case,) = self.cases(["chain"], 0.25)
        for mode in ("keep", "stream", "durable"):
            size = self.size(3, min(SLOTS, max(1, CORES // 3)))
            with started(self.args.launcher, None, size, self.scratch) as cluster:
                calm = [self.reckon(cluster, case, "--edges", mode) for _ in range(2)][-1]
                killer = threading.Timer(0.55 * calm.seconds, kill_a_worker, [cluster])
                killer.start()
                hurt = self.reckon(cluster, case, "--edges", mode)
                killer.join()
                for name, timing in (("calm", calm), ("killed", hurt)):
                    found = analysis(cluster, timing)
                    work = sum(stage["times"]["task_seconds"] for stage in found["stages"])
                    print(
                        f"{mode:8} {name:7} {timing.seconds:.1f} s, {work:.0f} task s,"
                        f" {found['scratch']['written_bytes'] / 1e9:.2f} GB written and"
                        f" {found['scratch']['peak_bytes'] / 1e9:.2f} at the peak"
                    )
            shutil.rmtree(cluster.folder)

    def hard(self) -> None:
        print("The hard night. Target: with little memory at most twice as long.")
        night = ["--hard", "--events", self.args.events, "--seed", str(os.getpid())]
        for memory in ("4g", f"{self.args.worker_mib}m"):
            size = [*self.size()[:-1], memory]
            runs = ["--runs", str(self.args.passes), "--dir", str(self.scratch / "nights")]
            print(f"Workers of {memory}:", flush=True)
            subprocess.run([self.args.launcher, "bench", *night, *size, *runs], check=True)
        shutil.rmtree(self.scratch / "nights")


def analysis(cluster: Cluster, timing: Timing) -> dict[str, Any]:
    options = ["--analyze", timing.key, "--json"]
    return dict(json.loads(cluster.call("explain", *options, "--cluster", cluster.folder)))


def kill_a_worker(cluster: Cluster) -> None:
    workers = (
        process
        for process in processes_naming(cluster.folder)
        if b"\0worker\0" in (process / "cmdline").read_bytes()
    )
    os.kill(int(next(workers).name), signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path, help="keeps the generated input for the next call")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--cases", nargs="+", default=["*"], help="of wide-rows")
    parser.add_argument("--passes", type=int, default=3)
    parser.add_argument("--worker-mib", type=int, default=750, help=f"for every {SLOTS} cores")
    parser.add_argument("--scale", type=float, default=3.4, help="1 is 8 million rows, or 1.9 GB")
    parser.add_argument("--events", default="2e8", help="of the hard night")
    parser.add_argument(
        "--launcher", type=Path, default=HOME / "bin/reckon", help="to time another checkout"
    )
    args = parser.parse_args()
    args.launcher = args.launcher.resolve()
    args.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="spill-", dir=args.folder.resolve()) as scratch:
        os.environ["XDG_DATA_HOME"] = scratch
        bench = Bench(args, Path(scratch))
        for part in args.parts:
            getattr(bench, part)()
            shutil.rmtree(bench.scratch / "cluster", ignore_errors=True)
    print("All rows were right.")


if __name__ == "__main__":
    main()
