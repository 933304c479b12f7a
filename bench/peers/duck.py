#!/usr/bin/env python3
"""Time the hand-tuned settlement pipeline in one DuckDB process."""

import os
import tempfile
from pathlib import Path

import duckdb
import timing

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


if __name__ == "__main__":
    timing.main(run, __doc__)
