"""The cases, and how one of them is run and watched on Reckon and on DuckDB."""

import json
import os
import re
import shutil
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


def room(timings: list[Timing]) -> str:
    """Of the worst pass."""
    usages = [timing.usage for timing in timings]
    return (
        f"memory {max(usage.peak_memory_bytes for usage in usages) / 1e9:.2f} GB, scratch"
        f" {max(0, *(usage.written_bytes for usage in usages)) / 1e9:.2f} GB written and"
        f" {max(usage.peak_scratch_bytes for usage in usages) / 1e9:.2f} at the peak"
    )
