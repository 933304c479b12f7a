"""Times the main job on plain files, on an Iceberg table of those files, and with a namespace.

All three take turns on one cluster, in random order. It needs pyiceberg, pyarrow and SQLAlchemy.
"""

import argparse
import json
import math
import os
import random
import shutil
import statistics
import subprocess
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
from pyiceberg.catalog.memory import InMemoryCatalog

HOME = Path(__file__).resolve().parent.parent
WARM_UPS = 2


def reckon(*arguments: object) -> dict[str, Any]:
    words = [str(word) for word in (HOME / "bin/reckon", *arguments, "--json")]
    return dict(json.loads(subprocess.check_output(words)))


def write_pipelines(folder: Path) -> None:
    """They lack the index, so that each run can settle the same day without replacing another."""
    lake = folder / "input/lake"
    shutil.copytree(folder / "input/events", lake / "data", copy_function=os.link)
    files = sorted(lake.glob("data/*.parquet"))
    catalog = InMemoryCatalog("lake", warehouse=lake.as_uri())
    catalog.create_namespace("raw")
    table = catalog.create_table("raw.events", pq.read_schema(files[0]), location=lake.as_uri())
    table.add_files([file.as_uri() for file in files])
    scan = f"iceberg_scan('lake/metadata/{Path(table.metadata_location).name}')"
    sql = (HOME / "examples/settlement/settlement.sql").read_text().split("-- No day is")[0]
    (folder / "plain.sql").write_text(sql)
    (folder / "served.sql").write_text(sql)
    (folder / "table.sql").write_text(sql.replace("read_parquet('events/*.parquet')", scan))


def paired_difference(these: list[float], those: list[float]) -> str:
    gaps = [this - that for this, that in zip(these, those, strict=True)][WARM_UPS:]
    error = statistics.stdev(gaps) / math.sqrt(len(gaps)) if len(gaps) > 1 else math.nan
    return f"mean {statistics.mean(gaps):+.3f} s, standard error {error:.3f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--events", default="2e8")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--rounds", type=int, default=20)
    options = parser.parse_args()
    folder: Path = options.folder.resolve()
    os.environ["XDG_DATA_HOME"] = str(folder)
    reckon("generate", folder / "input", "--events", options.events, "--seed", options.seed)
    write_pipelines(folder)
    given = ["--input", folder / "input", "--set", "day=2027-01-04"]
    seconds: dict[str, list[float]] = {"plain": [], "served": [], "table": []}
    cluster = ["--cluster", folder / "cluster"]
    start = ["cluster", "start", "--dir", str(folder / "cluster"), "--workers=4", "--slots=2"]
    subprocess.check_output(["taskset", "-c", "0-7", str(HOME / "bin/reckon"), *start])
    try:
        reckon("namespace", "create", "billing", "served-*", *cluster)
        runs = {}
        for turn in range(WARM_UPS + options.rounds):
            for kind in random.sample(list(seconds), len(seconds)):
                key = ["--key", f"{kind}-{turn}", "--again"]
                runs[kind] = reckon("run", folder / f"{kind}.sql", *given, *cluster, *key)
                seconds[kind].append(runs[kind]["seconds"])
                # This waits for the catalog, whose work would otherwise slow the next run.
                reckon("namespace", "list", *cluster)
    finally:
        reckon("cluster", "stop", "--dir", folder / "cluster")
    for kind, run in runs.items():
        last = [f"--last={name}={ends['first'] - 1}" for name, ends in run["series"].items()]
        out = ["--keep-views", "--out", folder / kind]
        reckon("reference", folder / "plain.sql", *given, *out, *last)
        reckon("compare", folder / kind, run["output"])
        timed = seconds[kind][WARM_UPS:]
        print(f"{kind}: median {statistics.median(timed):.3f} s, equal to the reference", timed)
    for kind in ("served", "table"):
        print(f"{kind} minus plain: {paired_difference(seconds[kind], seconds['plain'])}")


if __name__ == "__main__":
    main()
