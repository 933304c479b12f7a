"""Prints where a run's time went, in Markdown.

It takes what `deploy/night.sh` left: RUN.json and RUN.timeline, and each host's samples in a file
that has the host's name. A stage is shown if it took a hundredth of the slots' work or of the time.
A second table goes by the clock: stages overlap, and a new leader knows only its own attempts.
"""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
TICKS = ("user", "system", "idle", "disk_wait", "stolen")
LEAST_SHARE = 0.01
PERIOD_SECONDS = 4
HEADER = """\
| Phase | From, s | Half, 90% and all machines done | Tasks; median and slowest 1%, s \
| Workers' cores: Reckon, other, stolen, on disk, idle | MB/s a worker: in, out, disk \
| Slots | Store: cores busy (mean, most), net MB/s out | The last machine |
|---|---|---|---|---|---|---|---|---|"""


@dataclass(frozen=True)
class Attempt:
    worker: str
    start: float
    end: float
    sound: bool


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def growth(samples: list[Sample], start: float, end: float) -> Counter[str]:
    """How far each counter moved between the samples that enclose the period."""
    first = next((it for it in reversed(samples) if it["time"] <= start), samples[0])
    last = next((it for it in samples if it["time"] >= end), samples[-1])
    return Counter(
        {name: last[name] - first[name] for name in first if name in last and name != "slots"}
    )


def busy(moved: Counter[str]) -> float:
    return (moved["user"] + moved["system"]) / max(1, sum(moved[name] for name in TICKS))


def usage(workers: list[list[Sample]], others: list[list[Sample]], start: float, end: float) -> str:
    moved = sum((growth(samples, start, end) for samples in workers), Counter[str]())
    ticks = max(1, sum(moved[name] for name in TICKS))
    other = max(0, moved["user"] + moved["system"] - moved["worker"])
    cores = (moved["worker"], other, moved["stolen"], moved["disk_wait"], moved["idle"])
    traffic = (moved["received"], moved["sent"], moved["disk_read"] + moved["disk_written"])
    slots: Counter[str] = Counter()
    for samples in workers:
        for sample in samples:
            if start <= sample["time"] <= end:
                slots.update(sample.get("slots", {}))
    served = [growth(samples, start, end) for samples in others]
    stores = [busy(it) for it in served] or [0]
    # What its hosts send each other cancels out. This tells a stage's reads from its exchange.
    from_store = sum((it["sent"] - it["received"]) / max(0.1, it["time"]) for it in served)
    return " | ".join(
        [
            ", ".join(f"{part / ticks:.0%}" for part in cores),
            ", ".join(f"{part / max(1, moved['time']) / 1e6:.0f}" for part in traffic),
            ", ".join(
                f"{name} {count / slots.total():.0%}" for name, count in (+slots).most_common(4)
            ),
            f"{statistics.mean(stores):.0%}, {max(stores):.0%}; {from_store / 1e6:.0f}",
        ]
    )


def last_machine(by_worker: dict[str, list[Attempt]]) -> str:
    last = max(by_worker.values(), key=lambda own: max(it.end for it in own))
    final = max(last, key=lambda it: it.end)
    usual = statistics.median(len(own) for own in by_worker.values())
    faults = sum(not it.sound for it in last)
    return (
        f"{len(last)} tasks (usual {usual:.0f}), {faults} given up; "
        f"its last began at {final.start:.1f} and took {final.end - final.start:.1f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", help="the path of the run's files, without their ending")
    parser.add_argument("--workers", type=Path, nargs="+", required=True)
    parser.add_argument("--stores", type=Path, nargs="*", default=[])
    options = parser.parse_args()
    run = json.loads(Path(options.run + ".json").read_text())
    timeline = json.loads(Path(options.run + ".timeline").read_text())
    zero = datetime.fromisoformat(run["submitted"]).timestamp()
    workers, stores = (
        [[json.loads(line) for line in file.read_text().splitlines()] for file in files]
        for files in (options.workers, options.stores)
    )
    stages: dict[int, list[Attempt]] = defaultdict(list)
    for stage, _, worker, _, start, end, state, *_ in timeline["attempts"]:
        if start >= 0 and end >= 0:
            stages[stage].append(Attempt(worker, start / 1000, end / 1000, state == "finished"))
    first = min(it.start for own in stages.values() for it in own)
    last = max(it.end for own in stages.values() for it in own)

    print(HEADER)
    print(f"| Admission | 0 | {first:.1f} | | {usage(workers, stores, zero, zero + first)} | |")
    for stage in timeline["stages"]:
        attempts = stages[stage["id"]]
        seconds = [it.end - it.start for it in attempts]
        if (
            sum(seconds) < LEAST_SHARE * run["task_seconds"]
            and max(seconds, default=0) < LEAST_SHARE * run["seconds"]
        ):
            continue
        by_worker: dict[str, list[Attempt]] = defaultdict(list)
        for attempt in attempts:
            by_worker[attempt.worker].append(attempt)
        ends = [max(it.end for it in own) for own in by_worker.values()]
        start, most = min(it.start for it in attempts), percentile(ends, 0.9)
        print(
            f"| {stage['id']}: {stage['name'][:40]} | {start:.1f}",
            f"| {statistics.median(ends):.1f}, {most:.1f}, {max(ends):.1f}",
            f"| {stage['tasks']}; {statistics.median(seconds):.1f},",
            f"{percentile(seconds, 0.99):.1f}",
            f"| {usage(workers, stores, zero + start, zero + most)} | {last_machine(by_worker)} |",
        )
    closing = usage(workers, stores, zero + last, zero + run["seconds"])
    print(f"| Commit | {last:.1f} | {run['seconds']:.1f} | | {closing} | |")

    print("\n| From, s | Workers' cores | MB/s a worker | Slots | Store |\n|---|---|---|---|---|")
    for second in range(0, math.ceil(run["seconds"]), PERIOD_SECONDS):
        period = (zero + second, zero + min(second + PERIOD_SECONDS, run["seconds"]))
        print(f"| {second} | {usage(workers, stores, *period)} |")


if __name__ == "__main__":
    main()
