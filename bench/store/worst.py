#!/usr/bin/env python3
"""Time a close on the worst night beside the calm one, and print a line of JSON for each.

Run it through `isolated.sh`. The night is prepared once, and every close has new workers and
only the prepared work. On the worst night half of the workers go, and half of those fall silent
without notice, as a destroyed machine does. So does the leader. New ones come a minute later.
Equal `digest`s mean equal tables.
"""

import argparse
import json
import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import drive

REPLACED_AFTER_SECONDS = 60
Fault = tuple[float, str, signal.Signals]


def pid_of(options: argparse.Namespace, node: str) -> int:
    return int((options.cluster / "pids" / node).read_text())


def end(pids: list[int]) -> None:
    while pids:
        os.kill(pids.pop(), signal.SIGKILL)


def give_cores(options: argparse.Namespace, workers: list[str], slots: int) -> None:
    """So that the others do not inherit those of a lost worker."""
    cores = sorted(os.sched_getaffinity(0))
    for number, worker in enumerate(workers):
        own = ",".join(str(cores[(number * slots + slot) % len(cores)]) for slot in range(slots))
        with suppress(RuntimeError):
            drive.call("taskset", "-apc", own, pid_of(options, worker))


def schedule(workers: list[str], leader: str, seconds: float, seed: int) -> list[Fault]:
    dice = random.Random(seed)
    lost = dice.sample(workers, len(workers) // 2)
    ends = [(node, [signal.SIGSTOP, signal.SIGTERM][n % 2]) for n, node in enumerate(lost)]
    ends.append((leader, signal.SIGSTOP))
    return sorted((round(dice.uniform(0.1, 0.9) * seconds, 2), *each) for each in ends)


def close(options: argparse.Namespace, key: str, night: list[str], calm: float, seed: int) -> float:
    """It is a calm one if `calm`, the seconds of such a one, is 0."""
    drive.start_cluster(options)
    leader = drive.leader_of(options)["id"]
    workers = sorted(file.name for file in (options.cluster / "pids").glob("worker-*"))
    give_cores(options, workers, int(options.shape.split("x")[1]))
    faults = schedule(workers, leader, calm, seed) if calm else []
    silent = [pid_of(options, node) for _, node, how in faults if how == signal.SIGSTOP]
    try:
        with ThreadPoolExecutor() as pool:
            start = time.time()
            client = pool.submit(drive.run_night, options, key, *night)
            for due, node, how in faults:
                if wait([client], max(0, start + due - time.time())).not_done:
                    os.kill(pid_of(options, node), how)
            if wait([client], REPLACED_AFTER_SECONDS).not_done and faults:
                end(silent)
                drive.start_cluster(options)
            run = client.result()
            wall = time.time() - start
    finally:
        end(silent)
    line = {
        "label": options.label,
        "run": key,
        "began": time.strftime("%T", time.gmtime(start)) + f"{start % 1:.2f}"[1:],
        "wall": round(wall, 2),
        "times_calm": round(wall / calm, 2) if calm else 1,
        "faults": [f"{due} {node} {how.name}" for due, node, how in faults],
        "load": round(os.getloadavg()[0]),
        "fetched_mb": round(run["fetched_bytes"] / 1e6),
        "task_s": round(run["task_seconds"], 1),
        "redone_s": round(run["redone_seconds"], 1),
        "digest": drive.digest(run["output"], options.cluster),
    }
    print(json.dumps(line), flush=True)
    drive.kept_detail(options, key)
    return wall


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", metavar="INPUT", help="a night in s3://direct")
    parser.add_argument("--reckon", type=Path, required=True)
    parser.add_argument("--cluster", type=lambda it: Path(it).resolve(), required=True)
    parser.add_argument("--shape", default="4x1", help="workers x slots")
    parser.add_argument("--gb-per-slot", type=int, default=2)
    parser.add_argument("--close", type=int, default=1, metavar="SEED", help="of the late files")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="of the faults")
    parser.add_argument("--idle", type=float, default=1, help="seconds before each calm close")
    parser.add_argument("--label", default="")
    parser.set_defaults(warehouse="s3://own/worst", checksums=False)
    options = parser.parse_args()
    shutil.rmtree(options.cluster, ignore_errors=True)
    try:
        given = drive.prepare(options, drive.start_cluster(options), options.input)
        place, _, job = given.partition("=")
        prepared = drive.stored_work(options)
        for seed in options.seeds:
            seconds = 0.0
            drive.start_cluster(options)
            for kind in ("calm", "worst"):
                end([pid for pid, role in drive.nodes(options.cluster).items() if role == "worker"])
                time.sleep(options.idle if kind == "calm" else 1)
                for path in drive.stored_work(options) - prepared:
                    drive.minio().delete_file(path)
                seconds = close(options, f"{kind}-{seed}", [job, "--input", place], seconds, seed)
    finally:
        drive.call(options.reckon, "cluster", "stop", "--dir", options.cluster)


if __name__ == "__main__":
    main()
