#!/usr/bin/env python3
"""Time the pipelines under cases/ on Reckon and on one DuckDB in turn, and compare their rows.

Each folder there is one kind of work that is easy to run slowly, except reports/, which has twenty
ordinary reports, written by a model. A folder's gen.sql writes the input, and each other file is a
pipeline. Both engines get the cores that this process may use. Memory and scratch are as the
operating system sees them.
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import chdir, contextmanager
from dataclasses import dataclass
from pathlib import Path

import duckdb
from usage import Usage, processes_naming, watched

HOME = Path(__file__).resolve().parents[2]
CASES = Path(__file__).resolve().parent / "cases"
CORES = len(os.sched_getaffinity(0))
TABLE = re.compile(r"(.*)CREATE TABLE (\w+) AS\s(.*);", re.DOTALL)
TOLERANCE = 1e-9  # relative, for DOUBLE, whose sums have no one order of addition


@dataclass(frozen=True)
class Case:
    name: str
    data: Path
    views: str
    table: str
    query: str


@dataclass(frozen=True)
class Timing:
    seconds: float
    usage: Usage
    rows: str  # a glob of Parquet files
    key: str = ""


def connect(scratch: Path, memory: str = "8GB") -> duckdb.DuckDBPyConnection:
    database = duckdb.connect(
        config={"threads": CORES, "memory_limit": memory, "temp_directory": str(scratch / "duckdb")}
    )
    database.execute("SET enable_progress_bar = false; SET preserve_insertion_order = false")
    return database


def generate(kind: str, folder: Path, scale: float, scratch: Path) -> Path:
    data = folder / (kind if scale == 1 else f"{kind}-{scale}")
    if not data.exists():
        folder.mkdir(parents=True, exist_ok=True)
        new = Path(tempfile.mkdtemp(prefix=f".{kind}-", dir=folder))
        script = CASES / kind / "gen.sql"
        if script.exists():
            with chdir(new), connect(scratch) as database:
                database.execute("SET VARIABLE scale = ?", [scale])
                database.execute(script.read_text(encoding="utf-8"))
        new.chmod(0o755)
        new.rename(data)
    return data


def select(names: list[str], folder: Path, scale: float, scratch: Path) -> list[Case]:
    files: list[Path] = []
    for name in names or ["*"]:
        found = sorted(CASES.glob(f"{name}.sql" if "/" in name else f"{name}/*.sql"))
        if not found:
            sys.exit(f"There is no case {name} in {CASES}")
        files += [file for file in found if file.name != "gen.sql"]
    cases = []
    for file in files:
        parts = TABLE.match(file.read_text(encoding="utf-8"))
        if not parts:
            sys.exit(f"{file} does not end with a CREATE TABLE")
        data = generate(file.parent.name, folder, scale, scratch)
        cases.append(Case(f"{file.parent.name}/{file.stem}", data, *parts.groups()))
    return cases


def on_duckdb(case: Case, memory: str, scratch: Path) -> Timing:
    result = scratch / "expected.parquet"
    with chdir(case.data), connect(scratch, memory) as database:
        database.execute("CREATE MACRO next_number(series, ordinal) AS ordinal;" + case.views)
        with watched([Path("/proc/self")], str(scratch / "duckdb")) as usage:
            start = time.perf_counter()
            database.sql(case.query).write_parquet(str(result))
            seconds = time.perf_counter() - start
        usage.written_bytes -= result.stat().st_size
        return Timing(seconds, usage, str(result))


@dataclass(frozen=True)
class Cluster:
    launcher: Path
    folder: Path

    def call(self, *arguments: str | Path) -> str:
        done = subprocess.run(
            [self.launcher, *arguments], capture_output=True, text=True, check=False
        )
        if done.returncode != 0:
            raise ChildProcessError((done.stderr or done.stdout).strip())
        return done.stdout

    def run(self, case: Case, scratch: Path, timeout: int, *more: str) -> Timing:
        key = f"{case.name.replace('/', '-')}-{time.time_ns()}"
        # A series of its own gives each run the numbers from 1.
        query = case.query.replace("next_number('", f"next_number('{key}")
        file = scratch / "pipeline.sql"
        file.write_text(f"{case.views}CREATE TABLE {case.table} AS {query};\n", encoding="utf-8")
        shutil.rmtree(self.folder / "warehouse.work", ignore_errors=True)  # or it would be reused
        options = ["--key", key, "--deadline", f"{timeout}s", "--json", "--again", *more]
        with watched(processes_naming(self.folder), "/scratch/") as usage:
            status = json.loads(
                self.call("run", file, "--input", case.data, "--cluster", self.folder, *options)
            )
        table = Path(status["output"]) / case.table
        usage.written_bytes -= sum(part.stat().st_size for part in table.glob("*.parquet"))
        return Timing(status["seconds"], usage, f"{table}/*.parquet", key)


@contextmanager
def started(
    launcher: Path, running: Path | None, size: list[str], scratch: Path
) -> Iterator[Cluster]:
    if running:
        yield Cluster(launcher, running.resolve())
        return
    cluster = Cluster(launcher, scratch / "cluster")
    try:
        cluster.call("cluster", "start", "--dir", cluster.folder, *size)
        yield cluster
    finally:
        cluster.call("cluster", "stop", "--dir", cluster.folder)


def digest(rows: str, scratch: Path) -> object:
    """Equal for equal rows in any order, which need not be sorted for that."""
    with connect(scratch) as database:
        found = database.execute("SELECT count(*), sum(hash(t)) FROM read_parquet(?) t", [rows])
        return found.fetchall()


def difference(expected: str, actual: str, scratch: Path) -> str | None:
    """The first pair of rows that differ, with both sides in order."""
    if digest(expected, scratch) == digest(actual, scratch):
        return None
    with connect(scratch) as database:
        sides = [database.read_parquet(files) for files in (expected, actual)]
        if sides[0].shape != sides[1].shape:
            return f"DuckDB has the shape {sides[0].shape}, and Reckon {sides[1].shape}"
        rounded = [str(kind) == "DOUBLE" for kind in sides[0].types]
        columns = [f"c{index}" for index in range(len(rounded))]
        order = ", ".join(column for _, column in sorted(zip(rounded, columns, strict=True)))
        for name, side in zip("ab", sides, strict=True):
            side.create_view(f"{name}_rows")
            database.execute(
                f"CREATE TABLE {name} AS FROM {name}_rows t({', '.join(columns)}) ORDER BY {order}"
            )
        tests = [
            f"a.{column} IS DISTINCT FROM b.{column}"
            + f" AND (abs(a.{column} - b.{column}) <= {TOLERANCE} * abs(a.{column})) IS NOT TRUE"
            * is_rounded
            for column, is_rounded in zip(columns, rounded, strict=True)
        ]
        pair = database.execute(
            f"SELECT a, b FROM a POSITIONAL JOIN b WHERE {' OR '.join(tests)} LIMIT 1"
        ).fetchone()
        return f"DuckDB has {pair[0]}, and Reckon {pair[1]}" if pair else None


def summary(timings: list[Timing]) -> str:
    seconds = " ".join(f"{timing.seconds:.2f}" for timing in timings)
    return f"{seconds} ({statistics.median(timing.usage.cpu_seconds for timing in timings):.1f})"


def room(timings: list[Timing]) -> str:
    """Of the worst pass."""
    usages = [timing.usage for timing in timings]
    return (
        f"memory {max(usage.peak_memory_bytes for usage in usages) / 1e9:.2f} GB, scratch"
        f" {max(0, *(usage.written_bytes for usage in usages)) / 1e9:.2f} GB written and"
        f" {max(usage.peak_scratch_bytes for usage in usages) / 1e9:.2f} at the peak"
    )


def measure(case: Case, cluster: Cluster, args: argparse.Namespace, scratch: Path) -> bool:
    """Prints the case's line, and tells whether it gave the right rows."""
    ours, theirs = [], []
    try:
        for _ in range(args.passes):
            ours.append(cluster.run(case, scratch, args.timeout))
            if not args.no_duckdb:
                theirs.append(on_duckdb(case, args.duckdb_memory, scratch))
    except (ChildProcessError, duckdb.OutOfMemoryException) as error:
        print(f"{case.name:32} FAILED: {error}", flush=True)
        return False
    line, wrong = f"{case.name:32} Reckon {summary(ours):28}", None
    if theirs:
        wrong = difference(theirs[-1].rows, ours[-1].rows, scratch)
        allowed = 1.25 * statistics.median(timing.seconds for timing in theirs) + 0.3
        share = statistics.median(timing.seconds for timing in ours) / allowed
        line += f" DuckDB {summary(theirs):26} {share:.2f} of the target, {wrong or 'equal rows'}"
    print(line, flush=True)
    for engine, timings in (("Reckon", ours), ("DuckDB", theirs)):
        if timings:
            print(f"{'':32} {engine} {room(timings)}", flush=True)
    return not wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps the generated input for the next call")
    parser.add_argument("cases", nargs="*", help="KIND or KIND/PIPELINE; by default all")
    parser.add_argument("--passes", type=int, default=3, help="0 only generates")
    parser.add_argument("--worker-memory", default="2g")
    parser.add_argument("--duckdb-memory", default="8GB")
    parser.add_argument("--scale", type=float, default=1, help="of the rows of wide-rows")
    parser.add_argument("--timeout", type=int, default=60, help="seconds for each run of Reckon")
    parser.add_argument("--no-duckdb", action="store_true", help="and so check nothing")
    parser.add_argument("--cluster", type=Path, help="a running cluster, in place of a new one")
    parser.add_argument(
        "--launcher", type=Path, default=HOME / "bin/reckon", help="to time another checkout"
    )
    args = parser.parse_intermixed_args()

    scratch = Path(tempfile.mkdtemp(prefix="reckon-slow-"))
    os.environ["XDG_DATA_HOME"] = str(scratch)
    try:
        cases = select(args.cases, args.folder.resolve(), args.scale, scratch)
        if args.passes == 0:
            return
        print("Seconds of each pass (median CPU seconds). Target: 1.25 times DuckDB plus 0.3 s.")
        workers = str(max(1, CORES // 2))
        size = ["--workers", workers, "--slots", "2", "--worker-memory", args.worker_memory]
        with started(args.launcher.resolve(), args.cluster, size, scratch) as cluster:
            right = [measure(case, cluster, args, scratch) for case in cases]
        sys.exit(0 if all(right) else 1)
    finally:
        shutil.rmtree(scratch)


if __name__ == "__main__":
    main()
