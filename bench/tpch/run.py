#!/usr/bin/env python3
"""Time each query of TPC-H on Reckon, Spark and DuckDB, and check every result against DuckDB's."""

import argparse
import json
import math
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, chdir, contextmanager
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path

import duckdb

HOME = Path(__file__).resolve().parents[2]
STATEMENT = re.compile(r"CREATE (VIEW|TABLE) (\w+) AS\s(.*?);", re.DOTALL)
CORES = sorted(os.sched_getaffinity(0))

Row = tuple[object, ...]
# Runs the named query, and gives its seconds and the folder of its result.
Engine = Callable[[str], tuple[float, Path]]


@dataclass
class Workload:
    data: Path
    scratch: Path
    launcher: Path
    views: dict[str, str] = field(default_factory=dict)
    queries: dict[str, str] = field(default_factory=dict)

    def load(self, scale: float) -> None:
        sql = (HOME / "examples/tpch/tpch.sql").read_text(encoding="utf-8")
        sql = sql.replace(
            "* 0.0001", f"* {0.0001 / scale:.10f}"
        )  # query 11's share depends on the scale
        sql = re.sub(r"decimal '([\d.]+)'", r"\1", sql)  # Spark has no such literal
        for kind, name, query in STATEMENT.findall(sql):
            # Reckon's tables have no order, so the others need not sort theirs either.
            unordered = re.sub(r"\nORDER BY [\w, ]+\Z", "", query)
            (self.views if kind == "VIEW" else self.queries)[name] = unordered

    def pipeline(self, name: str) -> str:
        """The query with the views that it names, and those that they name."""
        sql = f"CREATE TABLE {name} AS {self.queries[name]};\n"
        for view, query in reversed(self.views.items()):
            if re.search(rf"\b{view}\b", sql):
                sql = f"CREATE VIEW {view} AS {query};\n{sql}"
        return sql


@contextmanager
def on_duckdb(work: Workload) -> Iterator[Engine]:
    with chdir(work.data), duckdb.connect(config={"threads": len(CORES)}) as database:
        for view, query in work.views.items():
            database.execute(f"CREATE VIEW {view} AS {query}")

        def run(name: str) -> tuple[float, Path]:
            folder = Path(tempfile.mkdtemp(dir=work.scratch))
            start = time.perf_counter()
            database.sql(work.queries[name]).write_parquet(str(folder / "0.parquet"))
            return time.perf_counter() - start, folder

        yield run


@contextmanager
def on_spark(work: Workload) -> Iterator[Engine]:
    from pyspark.sql import SparkSession  # only here, so that --no-spark needs none

    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    os.environ["SPARK_SCALA_VERSION"] = "2.13"
    settings = {
        "spark.master": f"local[{len(CORES)}]",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.memory": "24g",
        "spark.driver.extraJavaOptions": "-XX:+UseParallelGC",
        "spark.local.dir": str(work.scratch),
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.log.level": "ERROR",
        "spark.sql.shuffle.partitions": str(2 * len(CORES)),
        "spark.sql.autoBroadcastJoinThreshold": "64m",
        "spark.sql.requireAllClusterKeysForCoPartition": "false",
    }
    with SparkSession.builder.config(map=dict(settings)).getOrCreate() as spark:
        for view, query in work.views.items():
            rows = (
                spark.read.parquet(str(work.data / view))
                if "read_parquet" in query
                else spark.sql(query)
            )
            rows.createOrReplaceTempView(view)

        def run(name: str) -> tuple[float, Path]:
            folder = Path(tempfile.mkdtemp(dir=work.scratch)) / name
            start = time.perf_counter()
            spark.sql(work.queries[name]).write.parquet(str(folder))
            return time.perf_counter() - start, folder

        yield run


@contextmanager
def on_reckon(work: Workload) -> Iterator[Engine]:
    cluster = work.scratch / "cluster"

    def call(*arguments: str | Path) -> str:
        done = subprocess.run(
            [work.launcher, *arguments], capture_output=True, text=True, check=False
        )
        if done.returncode != 0:
            sys.exit(done.stderr)
        return done.stdout

    def run(name: str) -> tuple[float, Path]:
        file = work.scratch / f"{name}.sql"
        file.write_text(work.pipeline(name), encoding="utf-8")
        key = f"{name}-{time.time_ns()}"
        shutil.rmtree(cluster / "warehouse.work", ignore_errors=True)  # or it would be reused
        status = json.loads(
            call("run", file, "--input", work.data, "--key", key, "--cluster", cluster, "--json")
        )
        return status["seconds"], Path(status["output"]) / name

    workers = str(max(1, len(CORES) // 2))
    try:
        call(
            "cluster",
            "start",
            "--dir",
            cluster,
            "--workers",
            workers,
            "--slots",
            "2",
            "--worker-memory",
            "2g",
        )
        yield run
    finally:
        call("cluster", "stop", "--dir", cluster)


ENGINES: dict[str, Callable[[Workload], AbstractContextManager[Engine]]] = {
    "duckdb": on_duckdb,
    "reckon": on_reckon,
    "spark": on_spark,
}


def rows_in(folder: Path) -> list[Row]:
    result = duckdb.execute("FROM read_parquet(?) ORDER BY ALL", [f"{folder}/*.parquet"])
    return list(result.fetchall())


def are_close(expected: object, actual: object) -> bool:
    """Spark rounds a quotient of decimals to six places, where the others give a DOUBLE."""
    if isinstance(expected, float) and isinstance(actual, Decimal):
        return math.isclose(expected, actual, abs_tol=1e-6)
    return expected == actual


def check(engine: str, name: str, expected: list[Row], actual: list[Row]) -> None:
    if len(expected) != len(actual):
        sys.exit(f"{engine} gives {len(actual)} rows for {name}, and DuckDB {len(expected)}")
    for wanted, found in zip(expected, actual, strict=True):
        if not all(are_close(*values) for values in zip(wanted, found, strict=True)):
            sys.exit(f"{engine} gives {found} for {name}, and DuckDB {wanted}")


def busy_seconds() -> float:
    """Of all processes on the cores that this one may use."""
    lines = [line.split() for line in Path("/proc/stat").read_text(encoding="ascii").splitlines()]
    ours = [line for line in lines if line[0] in {f"cpu{core}" for core in CORES}]
    return sum(int(line[column]) for line in ours for column in (1, 2, 3, 6, 7)) / os.sysconf(
        "SC_CLK_TCK"
    )


def measure(
    engine: str, work: Workload, passes: int, expected: dict[str, list[Row]]
) -> tuple[dict[str, float], str]:
    """Each query's median over the passes after the first, and a line about each pass."""
    seconds: dict[str, list[float]] = {name: [] for name in work.queries}
    totals = []
    with ENGINES[engine](work) as run:
        for _ in range(passes):
            start, busy = time.perf_counter(), busy_seconds()
            results = {name: run(name) for name in work.queries}
            wall, busy = time.perf_counter() - start, busy_seconds() - busy
            for name, (taken, folder) in results.items():
                seconds[name].append(taken)
                rows = rows_in(folder)
                check(engine, name, expected.setdefault(name, rows), rows)
            totals.append(
                f"{sum(taken for taken, _ in results.values()):.1f} ({wall:.1f}, {busy:.0f})"
            )
            print(engine, totals[-1], file=sys.stderr)
    return {
        name: statistics.median(taken[1:] or taken) for name, taken in seconds.items()
    }, "; ".join(totals)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="a folder of Parquet files for each table")
    parser.add_argument("--scale", type=float, default=10, help="the scale factor of the data")
    parser.add_argument("--passes", type=int, default=3)
    parser.add_argument("--no-spark", action="store_true")
    parser.add_argument(
        "--launcher", type=Path, default=HOME / "bin/reckon", help="to time another checkout"
    )
    args = parser.parse_args()

    engines = [engine for engine in ENGINES if not (args.no_spark and engine == "spark")]
    expected: dict[str, list[Row]] = {}
    with tempfile.TemporaryDirectory(prefix="reckon-tpch-") as scratch:
        os.environ["XDG_DATA_HOME"] = scratch
        work = Workload(args.data.resolve(), Path(scratch), args.launcher.resolve())
        work.load(args.scale)
        results = {engine: measure(engine, work, args.passes, expected) for engine in engines}
    print("query", *engines, sep="\t")
    for name in work.queries:
        print(name, *(f"{medians[name]:.2f}" for medians, _ in results.values()), sep="\t")
    print("All results are equal. Each pass: seconds (seconds with the client, CPU seconds)")
    for engine, (_, totals) in results.items():
        print(engine, totals, sep="\t")


if __name__ == "__main__":
    main()
