#!/usr/bin/env python3
"""Measure what stored work gains on the slow store, for one build or several in turn.

Run it through `isolated.sh`, whose FOLDER has the NIGHT. Every case has a new cluster and an
empty warehouse on the store. All outputs of one pipeline must be equal, whatever the build or the
case. A build without `prepare` runs only the cases that need none. It prints drive.py's lines,
and then a table.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from drive import call, digest, minio

HERE = Path(__file__).resolve().parent
EXAMPLES = HERE.parent.parent / "examples/settlement"
DROPS_NOTHING = """
CREATE TABLE depots AS
SELECT depot_id, count(*) AS events, max(event_id) AS event, max(shipment_id) AS shipment,
       max(customer_id) AS customer, max(received_at) AS received, max(event_time) AS happened
FROM read_parquet('events/*.parquet') GROUP BY depot_id;
"""


@dataclass(frozen=True)
class Case:
    """One cluster's life. It has a name for each line of figures that drive.py prints."""

    name: str
    job: str
    lines: tuple[str, ...]
    checksums: bool = False
    reuses: bool = True

    def prepares(self) -> bool:
        return self.lines[0].startswith("prepare")

    def needs_stored_work(self) -> bool:
        return self.prepares() or not self.reuses


CASES = [
    Case("run", "settlement", ("unprepared",)),
    Case("plain-run", "settlement", ("without reuse",), reuses=False),
    Case("runs", "settlement", ("unprepared", "second run")),
    Case("close", "settlement", ("prepare", "close")),
    Case("listed-run", "settlement", ("unprepared, checksums",), checksums=True),
    Case("listed-close", "settlement", ("prepare, checksums", "close, checksums"), checksums=True),
    Case("many-run", "many-nights", ("unprepared",)),
    Case("many-runs", "many-nights", ("unprepared", "second run")),
    Case("many-close", "many-nights", ("prepare", "close")),
    Case("hard-run", "hard", ("unprepared",)),
    Case("hard-close", "hard", ("prepare", "close")),
    Case("all-run", "drops-nothing", ("unprepared",)),
    Case("all-plain-run", "drops-nothing", ("without reuse",), reuses=False),
    Case("all-close", "drops-nothing", ("prepare", "close")),
]


def sql_of(job: str) -> str:
    if job == "hard":
        key = "PARTITION BY shipment_id, event_type, leg"
        assert key in sql_of("settlement")
        return sql_of("settlement").replace(key, "PARTITION BY shipment_id, leg")
    return DROPS_NOTHING if job == "drops-nothing" else (EXAMPLES / f"{job}.sql").read_text()


def expected(reckon: Path, night: Path, job: Path) -> str:
    """The digest of the reference's tables. It is kept beside the night, for the next call."""
    kept = night.with_name(f".{night.name}-{job.stem}.digest")
    if not kept.exists():
        out = job.with_suffix(".reference")
        call(reckon, "reference", job, "--input", night, "--set", "day=2027-01-04", "--out", out)
        kept.write_text(digest(str(out), out))
        shutil.rmtree(out)
    return kept.read_text()


def measure(options: argparse.Namespace, reckon: Path, case: Case, job: Path) -> list[Any]:
    warehouse = f"own/{os.urandom(4).hex()}"
    words = ["--reckon", reckon, "--cluster", job.with_name("cluster"), "--shape", options.shape]
    words += ["--warehouse", f"s3://{warehouse}/warehouse", "--label", f"{reckon} {case.name}"]
    words += ["--close", options.seed] if case.prepares() else ["--keep-work", "--correct"]
    words += ["--checksums"] if case.checksums else []
    words += [] if case.reuses else ["--without", "reuse"]
    words += [f"s3://direct/{options.night}={job}"] * (len(case.lines) - case.prepares())
    printed = call(sys.executable, HERE / "drive.py", *words)
    print(printed, end="", flush=True)
    minio().delete_dir(warehouse)
    return [line for line in map(json.loads, printed.splitlines()) if "store" in line]


def print_table(found: dict[tuple[str, str, Path], list[Any]]) -> None:
    print("\n| Pipeline | Run | Build | Seconds | MB through the store | Workers' CPU s |")
    print("|---|---|---|---|---|---|")
    for (job, name, reckon), lines in found.items():
        figures = [
            [line.get("wall") or line["prepare"] for line in lines],
            [sum(n for key, n in line["store"].items() if key.endswith("_mb")) for line in lines],
            [line["cpu"]["worker"] for line in lines],
        ]
        cells = [job, name, str(reckon), *(", ".join(map(str, each)) for each in figures)]
        print(f"| {' | '.join(cells)} |")


def has_prepare(reckon: Path) -> bool:
    return "prepare" in subprocess.run([reckon, "--help"], capture_output=True, text=True).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("night", metavar="NIGHT", help="its name in isolated.sh's folder")
    parser.add_argument("--reckon", type=Path, action="append", required=True, help="repeatable")
    parser.add_argument("--seed", type=int, required=True, help="draws the late files")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--shape", default="2x4", help="workers x slots")
    parser.add_argument("--reference", action="store_true", help="compare with it too; slow")
    names = [case.name for case in CASES]
    parser.add_argument("--cases", nargs="+", choices=names, default=names)
    options = parser.parse_args()
    folder = Path(os.environ["STORE_LOG"]).parent.parent
    preparing = [reckon for reckon in options.reckon if has_prepare(reckon)]
    found: dict[tuple[str, str, Path], list[Any]] = defaultdict(list)
    digests: dict[str, set[str]] = defaultdict(set)
    with tempfile.TemporaryDirectory() as scratch:
        for case in [case for case in CASES if case.name in options.cases] * options.rounds:
            job = Path(scratch) / f"{case.job}.sql"
            job.write_text(sql_of(case.job))
            if options.reference:
                digests[case.job].add(expected(options.reckon[0], folder / options.night, job))
            for reckon in preparing if case.needs_stored_work() else options.reckon:
                for name, line in zip(case.lines, measure(options, reckon, case, job), strict=True):
                    found[case.job, name, reckon].append(line)
                    digests[case.job] |= {line["digest"]} if "digest" in line else set()
    print_table(found)
    if wrong := [job for job, seen in digests.items() if len(seen) > 1]:
        sys.exit("The outputs of these differ: " + ", ".join(wrong))
    print("\nAll outputs of each pipeline are equal.")


if __name__ == "__main__":
    main()
