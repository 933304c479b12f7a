#!/usr/bin/env python3
"""Time a close that loses all its workers beside the calm one, and print a line of JSON for each.

Run it through `isolated.sh`. The night is prepared once, and every close has new workers and
only the prepared work. They are killed once a stage has finished half of its tasks, and others
with empty folders start at once. Equal `digest`s mean equal tables.
"""

import argparse
import json
import shutil
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import drive
from worst import end


def replace_workers(options: argparse.Namespace) -> None:
    end([pid for pid, role in drive.nodes(options.cluster).items() if role == "worker"])
    time.sleep(0.3)
    for folder in options.cluster.glob("nodes/worker-*"):
        shutil.rmtree(folder)
    drive.start_cluster(options)


def await_stage(options: argparse.Namespace, request: Request, client: Future[Any]) -> None:
    while not client.done():
        time.sleep(0.05)
        with suppress(HTTPError):
            for stage in json.load(urlopen(request)).get("stages", []):
                if options.stage in stage["name"] and 2 * stage["finished"] >= stage["tasks"] > 1:
                    return
    raise RuntimeError(f"No stage '{options.stage}' was seen half done")


def close(options: argparse.Namespace, key: str, night: list[str], is_lost: bool) -> None:
    token = (options.cluster / "credentials/token").read_text().strip()
    address = f"http://{drive.leader_of(options)['address']}/v1/runs/{key}/detail"
    roles = drive.nodes(options.cluster)
    before = drive.clocks(roles)["worker"]
    with ThreadPoolExecutor() as pool:
        start = time.time()
        client = pool.submit(drive.run_night, options, key, *night)
        await_stage(options, Request(address, None, {"Authorization": f"Bearer {token}"}), client)
        if is_lost:
            before -= drive.clocks(roles)["worker"]
            replace_workers(options)
        run = client.result()
        wall = time.time() - start
    detail = drive.kept_detail(options, key)
    stored = [stage.get("stored") or {} for stage in detail["analysis"]["stages"]]
    again = Counter(
        ("restored " if note else "computed ") + detail["stages"][stage]["name"][:12]
        for stage, _, _, _, _, _, state, _, note, *_ in detail["attempts"]
        if state == "redone" and detail["stages"][stage]["tasks"] > 1
    )
    line = {
        "label": options.label,
        "run": key,
        "wall": round(wall, 2),
        "worker_cpu": round(drive.clocks(drive.nodes(options.cluster))["worker"] - before, 1),
        "task_s": round(run["task_seconds"], 1),
        "redone_s": round(run["redone_seconds"], 1),
        "stored_mb": round(sum(each.get("bytes", 0) for each in stored) / 1e6),
        "again": again,
        "digest": drive.digest(run["output"], options.cluster),
    }
    print(json.dumps(line), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", metavar="INPUT", help="a night in s3://direct")
    parser.add_argument("--reckon", type=Path, required=True)
    parser.add_argument("--cluster", type=lambda it: Path(it).resolve(), required=True)
    parser.add_argument("--shape", default="2x8", help="workers x slots")
    parser.add_argument("--gb-per-slot", type=int, default=1)
    parser.add_argument("--close", type=int, default=1, metavar="SEED", help="of the late files")
    parser.add_argument("--stage", default="aggregate invoices", help="a part of its name")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--label", default="")
    parser.set_defaults(warehouse="s3://own/lost", checksums=False)
    options = parser.parse_args()
    shutil.rmtree(options.cluster, ignore_errors=True)
    try:
        given = drive.prepare(options, drive.start_cluster(options), options.input)
        place, _, job = given.partition("=")
        prepared = drive.stored_work(options)
        for number in range(options.rounds):
            for kind in ("calm", "lost"):
                replace_workers(options)
                for path in drive.stored_work(options) - prepared:
                    drive.minio().delete_file(path)
                close(options, f"{kind}-{number}", [job, "--input", place], kind == "lost")
    finally:
        drive.call(options.reckon, "cluster", "stop", "--dir", options.cluster)


if __name__ == "__main__":
    main()
