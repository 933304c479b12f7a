#!/usr/bin/env python3
"""Time the hand-tuned settlement pipeline in one DuckDB process."""

import argparse
import os
import tempfile
import time
from pathlib import Path

import duckdb

PIPELINE = Path(__file__).resolve().with_name("duckdb.sql")


def run(out: Path, day: str) -> None:
    with tempfile.TemporaryDirectory() as spill, duckdb.connect() as db:
        db.execute("SET temp_directory = ?", [spill])
        db.execute("SET threads = ?", [len(os.sched_getaffinity(0))])
        db.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
        db.execute("SET VARIABLE day = ?", [day])
        db.execute("CREATE TEMP MACRO next_number(series, n) AS CAST(n AS BIGINT)")
        db.execute(PIPELINE.read_text(encoding="utf-8"))
        tables = db.sql("SELECT table_name FROM duckdb_tables() WHERE NOT temporary").fetchall()
        for (table,) in tables:
            (out / table).mkdir(parents=True)
            db.table(table).write_parquet(str(out / table / "rows.parquet"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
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


if __name__ == "__main__":
    main()
