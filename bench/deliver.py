"""Times `reckon deliver` into PostgreSQL beside psql's COPY from a ready CSV file, in turn.

It needs psql and the package duckdb. It makes and drops the schemas by_psql and by_reckon.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

HOME = Path(__file__).resolve().parent.parent
RECKON = HOME / "bin/reckon"
COLUMNS = """(id bigint, customer int, entity text, day date, seen timestamptz,
    total numeric(12,2), note text)"""
PIPELINE = """
CREATE TABLE lines AS
SELECT i AS id, (hash(i, {seed}) % 200000)::INT AS customer,
       'E' || least(hash(i, {seed}, 1) % 80, 40) AS entity,
       DATE '2027-01-01' + (i % 31)::INT AS day,
       TIMESTAMPTZ '2027-01-01 00:00:00+00' + to_seconds(hash(i, {seed}, 2) % 2678400) AS seen,
       ((hash(i, {seed}, 3) % 10000000)::DECIMAL(10,0) * 0.01)::DECIMAL(12,2) AS total,
       left(md5((i + {seed})::VARCHAR), 12) AS note
FROM range({rows}) t(i)
"""


def timed(*command: object) -> tuple[float, int]:
    """Its seconds, and the most megabytes that it had resident."""
    began = time.monotonic()
    process = subprocess.Popen([str(word) for word in command], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode != 0:
        raise SystemExit(f"{command} ended with {process.returncode}")
    return time.monotonic() - began, usage.ru_maxrss // 1024


def psql(url: str, sql: str) -> str:
    return subprocess.check_output(["psql", "-XqAt", url, "-c", sql], text=True).strip()


def empty(url: str, schema: str) -> None:
    quiet = "SET client_min_messages = warning"
    psql(url, f"{quiet}; DROP SCHEMA IF EXISTS {schema} CASCADE; CREATE SCHEMA {schema}")
    psql(url, f"CREATE TABLE {schema}.lines {COLUMNS}")
    psql(url, "CHECKPOINT")


def digest(url: str, schema: str) -> str:
    return psql(url, f"SELECT count(*), sum(hashtextextended(t::text, 0)) FROM {schema}.lines t")


def publish(folder: Path, rows: int, seed: int) -> None:
    """The CSV file is written by DuckDB from the published files, and not by `deliver`."""
    (folder / "lines.sql").write_text(PIPELINE.format(rows=rows, seed=seed))
    given = ["--input", folder / "input", "--key", "lines", "--cluster", folder / "cluster"]
    words = [str(word) for word in (RECKON, "run", folder / "lines.sql", *given, "--json")]
    output = json.loads(subprocess.check_output(words))["output"]
    copy = f"COPY (FROM '{output}/lines/*.parquet') TO '{folder}/lines.csv' (HEADER false)"
    # Apart, since Linux counts this process's peak of memory into that of each later child.
    timed(sys.executable, "-c", "import duckdb, sys; duckdb.sql(sys.argv[1])", copy)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("url", help="postgresql://USER@HOST:PORT/DATABASE")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    folder: Path = options.folder.resolve()
    url: str = options.url
    (folder / "input").mkdir(parents=True)
    os.environ["XDG_DATA_HOME"] = str(folder)
    cluster = folder / "cluster"
    timed(RECKON, "cluster", "start", "--dir", cluster, "--workers=1", "--slots=2")
    try:
        publish(folder, options.rows, options.seed)
        copy = f"\\copy by_psql.lines FROM '{folder}/lines.csv' (FORMAT csv)"
        target = ["--to", url, "--schema", "by_reckon", "--cluster", cluster]
        for _ in range(options.rounds):
            empty(url, "by_psql")
            theirs, _ = timed("psql", "-Xq", url, "-c", copy)
            empty(url, "by_reckon")
            ours, megabytes = timed(RECKON, "deliver", "lines", *target)
            found = digest(url, "by_reckon")
            if found != digest(url, "by_psql") or not found.startswith(f"{options.rows}|"):
                raise SystemExit("the two tables differ")
            print(
                f"{options.rows} rows: psql {theirs:.1f} s, deliver {ours:.1f} s"
                f" in {megabytes} MB, ratio {ours / theirs:.2f}"
            )
    finally:
        timed(RECKON, "cluster", "stop", "--dir", cluster)
        psql(url, "DROP SCHEMA IF EXISTS by_psql, by_reckon CASCADE")


if __name__ == "__main__":
    main()
