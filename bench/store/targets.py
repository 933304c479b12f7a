#!/usr/bin/env python3
"""Measure one target for some builds in turn, and print a table of the times.

    targets.py DATA TARGET OLD/bin/reckon bin/reckon

    unprepared  200 million events at 400 MB/s, with and without storing, beside a bare read
    first       40 million events with no total cap: a first run, a second, and one with new workers
    admission   200,000 files, and the same again once they are prepared
    head        the close of 86,400 files, submitted as its workers start
    throttling  40 million events, calm and with 5% of requests throttled and 1% a second late
    forms       narrow and wide Parquet and gzip CSV at 200 MB/s, each beside a bare read
    cores       600 million cached events on 32 cores in two shapes, beside tuned DuckDB

The nights are written into DATA by the last build, and kept for the next call. Every run's line
of JSON goes to the standard error. It fails if two runs of one night have different tables.
It needs what `isolated.sh` needs, DuckDB's Python package and pyarrow.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from drive import call, digest

HERE = Path(__file__).resolve().parent
UNCAPPED = {"TOTAL_MB_PER_S": "99999"}
FAULTS = {"THROTTLED_PERCENT": "5", "LATE_PERCENT": "1"}
TYPES = "{event_id: 'VARCHAR', weight_kg: 'DECIMAL(9,3)', amount: 'DECIMAL(9,2)'}"
CSV = f"read_csv('events/*.csv.gz', types = {TYPES})"
FIGURES = ("wall", "start", "admit", "scan", "fetched_mb")

Line = dict[str, Any]


@dataclass
class Bench:
    data: Path
    builds: list[Path]
    seed: int
    scale: float
    lines: dict[tuple[str, str], list[Line]] = field(default_factory=lambda: defaultdict(list))
    digests: set[str] = field(default_factory=set)

    def night(self, events: float, *form: object) -> str:
        """Its name. The form is options of rewrite.py, without which it stays as generated."""
        count = round(events * self.scale)
        name = "-".join(str(word).strip("-") for word in (count, self.seed, *form))
        draft = self.data / "draft"
        if not (self.data / name).exists():
            source = self.data / self.night(events) if form else None
            shutil.rmtree(draft, ignore_errors=True)
            if source:
                call(sys.executable, HERE / "rewrite.py", source, draft, *form)
            else:
                call(self.builds[-1], "generate", draft, "--events", count, "--seed", self.seed)
            draft.rename(self.data / name)
        return name

    def isolated(self, store: dict[str, str], script: str, *words: object) -> list[Line]:
        command = [HERE / "isolated.sh", self.data, sys.executable, HERE / script, *words]
        text = subprocess.check_output(list(map(str, command)), env=os.environ | store, text=True)
        print(text, end="", file=sys.stderr, flush=True)
        return [json.loads(line) for line in text.splitlines()]

    def drive(self, build: Path, runs: dict[str, str], store: dict[str, str], *words: str) -> None:
        """Runs has an INPUT for each row of the table, which are settled on one new cluster."""
        cluster = ["--reckon", build, "--cluster", self.data / ".cluster", "--label", build]
        lines = self.isolated(store, "drive.py", *cluster, *words, *runs.values())
        settled = [line for line in lines if "run" in line]
        if "--new-workers" not in words:
            settled[0]["start"] = lines[0]["start"]
        for row, line in zip(runs, settled, strict=True):
            self.lines[row, str(build)].append(line)
            self.digests.add(line["digest"])

    def bare(self, row: str, night: str, store: dict[str, str]) -> None:
        self.lines[row, "curl"] += self.isolated(store, "bare.py", night)

    def print_table(self) -> None:
        print(f"| | By | {' | '.join(FIGURES)} | Each wall |")
        print("|---" * (len(FIGURES) + 3) + "|")
        for (row, by), lines in sorted(self.lines.items()):
            medians = [
                f"{statistics.median(line[name] for line in lines):g}" if name in lines[0] else ""
                for name in FIGURES
            ]
            each = ", ".join(f"{line['wall']:g}" for line in lines)
            print(f"| {row} | {by} | {' | '.join(medians)} | {each} |")


def prepares(build: Path) -> bool:
    return subprocess.run([build, "prepare", "--help"], capture_output=True).stdout.startswith(
        b"Usage: reckon prepare"
    )


def direct(night: str) -> str:
    return f"s3://direct/{night}"


def unprepared(bench: Bench) -> None:
    night = bench.night(2e8)
    bench.bare("unprepared", night, {})
    for build in bench.builds:
        bench.drive(build, {"unprepared": direct(night)}, {}, "--shape", "2x4")
        if prepares(build):
            words = ["--shape", "2x4", "--without", "reuse"]
            bench.drive(build, {"without reuse": direct(night)}, {}, *words)


def first(bench: Bench) -> None:
    night = bench.night(4e7, "--files", 60)
    bench.bare("first", night, UNCAPPED)
    for build in bench.builds:
        bench.drive(build, dict.fromkeys(["first", "second"], direct(night)), UNCAPPED)
        bench.drive(build, {"from the worker's launch": direct(night)}, UNCAPPED, "--new-workers")


def admission(bench: Bench) -> None:
    night = bench.night(1e7, "--files", round(200_000 * bench.scale), "--spread", 0.5)
    for build in bench.builds:
        rows = ["unprepared", "prepared"] if prepares(build) else ["unprepared"]
        words = ["--shape", "1x8", "--keep-work"]
        bench.drive(build, dict.fromkeys(rows, direct(night)), UNCAPPED, *words)


def head(bench: Bench) -> None:
    night = bench.night(1e7, "--files", round(86_400 * bench.scale), "--spread", 0.5)
    for build in bench.builds:
        words = ["--shape", "2x4", "--new-workers"]
        words += ["--close", str(bench.seed)] if prepares(build) else []
        bench.drive(build, {"close": direct(night)}, UNCAPPED, *words)


def throttling(bench: Bench) -> None:
    night = direct(bench.night(4e7))
    for build in bench.builds:
        for name, store in (("calm", {}), ("faults", FAULTS)):
            runs = {f"{run}, {name}": night for run in ("first", "second")}
            bench.drive(build, runs, store, "--shape", "2x4")


def forms(bench: Bench) -> None:
    store = {"TOTAL_MB_PER_S": "200"}
    nights = {
        "narrow": bench.night(2e7, "--files", 30),
        "wide": bench.night(2e7, "--files", 30, "--wide"),
        "gzip CSV": bench.night(2e7, "--files", 150, "--form", "csv.gz"),
    }
    for row, night in nights.items():
        bench.bare(row, night, store)
    for build in bench.builds:
        job = bench.data / "csv.sql"
        usual = (build.parent.parent / "examples/settlement/settlement.sql").read_text()
        job.write_text(usual.replace("read_parquet('events/*.parquet')", CSV))
        runs = {row: direct(night) for row, night in nights.items()}
        runs["gzip CSV"] += f"={job}"
        bench.drive(build, {"narrow, first": runs["narrow"]} | runs, store)


def cores(bench: Bench) -> None:
    night = bench.data / bench.night(6e8)
    count = len(os.sched_getaffinity(0))
    out = bench.data / ".duckdb"
    shutil.rmtree(out, ignore_errors=True)
    lines = call(sys.executable, HERE.parent / "peers/duck.py", night, out, "--runs", 2)
    for row, line in zip(["first", "second"], lines.splitlines(), strict=True):
        bench.lines[row, "DuckDB"].append({"wall": float(line.split()[1])})
    bench.digests.add(digest(str(out / "run-1"), out))
    for shape in (f"1x{count}", f"4x{count // 4}"):
        for build in bench.builds:
            runs = {f"{run}, {shape}": str(night) for run in ("first", "second")}
            bench.drive(build, runs, {}, "--shape", shape)
            runs = {f"from the workers' launch, {shape}": str(night)}
            bench.drive(build, runs, {}, "--shape", shape, "--new-workers")


def main() -> None:
    targets: dict[str, Callable[[Bench], None]] = {
        each.__name__: each
        for each in (unprepared, first, admission, head, throttling, forms, cores)
    }
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", type=lambda it: Path(it).resolve())
    parser.add_argument("target", choices=targets)
    parser.add_argument("builds", nargs="+", type=lambda it: Path(it).absolute(), metavar="RECKON")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="of the events, and of many files")
    options = parser.parse_args()
    options.data.mkdir(parents=True, exist_ok=True)
    for build in options.builds:
        # The launcher builds and rehearses at its first call.
        call(build, "--version")
    bench = Bench(options.data, options.builds, options.seed, options.scale)
    for _ in range(options.rounds):
        targets[options.target](bench)
    bench.print_table()
    if len(bench.digests) > 1:
        sys.exit(f"The tables differ: {sorted(bench.digests)}")


if __name__ == "__main__":
    main()
