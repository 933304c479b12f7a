#!/usr/bin/env python3
"""Time the pipelines under cases/ on Reckon and on one DuckDB in turn, and compare their rows.

Each folder there is one kind of work that is easy to run slowly, except reports/, which has twenty
ordinary reports, written by a model. A folder's gen.sql writes the input, and each other file is a
pipeline. Both engines get the cores that this process may use. Memory and scratch are as the
operating system sees them.
"""

import argparse
import os
import shutil
import statistics
import sys
import tempfile
from pathlib import Path

import duckdb
from engines import (
    CORES,
    HOME,
    Case,
    Cluster,
    Timing,
    connect,
    digest,
    on_duckdb,
    room,
    select,
    started,
)

TOLERANCE = 1e-9  # relative, for DOUBLE, whose sums have no one order of addition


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
    parser.add_argument("--scale", type=float, default=1, help="of wide-rows and json-lines")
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
