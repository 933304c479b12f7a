"""Prints what this Linux machine is doing, as a line of JSON every half second, until it is ended.

With the files of a worker's process id and log, it also records where that worker's slots stand.
It asks the JVM for its threads with SIGQUIT, and reads the answer from the log. Workers may come
and go meanwhile.
"""

import argparse
import itertools
import json
import os
import re
import signal
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import TextIO

PERIOD_SECONDS = 0.5
PERIODS_TO_A_DUMP = 2
SECTOR_BYTES = 512
SLOT = re.compile(
    r'^"task-(?:early-)?\d+".*\n\s+java\.lang\.Thread\.State: (\w+).*\n((?:\t.*\n)*)', re.M
)
SLOT_THREAD = re.compile(r'^"task-\d+"', re.M)
# Parallel only waits for its caller, who says more.
OUR_CLASS = re.compile(r"\tat reckon\.(?:[a-z0-9]+\.)*(?!Parallel\b)([A-Z]\w*)")


def fields(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def counters() -> dict[str, float]:
    user, nice, system, idle, disk_wait, irq, soft, stolen = map(int, fields("/proc/stat")[0][1:9])
    links = [line for line in fields("/proc/net/dev")[2:] if line[0] != "lo"]
    disks = [line for line in fields("/proc/diskstats") if Path("/sys/block", line[2]).exists()]
    # A tunnel's bytes pass two devices, so the busiest one counts.
    return {
        "user": user + nice,
        "system": system + irq + soft,
        "idle": idle,
        "disk_wait": disk_wait,
        "stolen": stolen,
        "received": max((int(link[1]) for link in links), default=0),
        "sent": max((int(link[9]) for link in links), default=0),
        "disk_read": sum(int(disk[5]) for disk in disks) * SECTOR_BYTES,
        "disk_written": sum(int(disk[9]) for disk in disks) * SECTOR_BYTES,
    }


def process_ticks(pid: int) -> int:
    after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return int(after_name[11]) + int(after_name[12])


def slots(log: TextIO) -> Counter[str]:
    """Counts the slots of the dump that was last asked for, by the class in which each waits."""
    found: Counter[str] = Counter()
    dump = log.read()
    for state, stack in SLOT.findall(dump):
        ours = OUR_CLASS.search(stack)
        found["free" if not ours else "running" if state == "RUNNABLE" else ours[1]] += 1
    # A task that has begun early takes over the slot of a thread that then stands idle.
    del found["Turn"]
    found["free"] = max(0, len(SLOT_THREAD.findall(dump)) - (found.total() - found["free"]))
    return found


def takes_dumps(pid: int) -> bool:
    """Until a JVM has started, the signal would end it."""
    caught = next(line[1] for line in fields(f"/proc/{pid}/status") if line[0] == "SigCgt")
    is_java = Path(f"/proc/{pid}/exe").resolve().name == "java"
    return is_java and bool(int(caught, 16) >> (signal.SIGQUIT - 1) & 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker", type=Path, metavar="PID_FILE")
    parser.add_argument("--log", type=Path)
    options = parser.parse_args()
    log = options.log.open("a+", errors="replace") if options.worker else None
    ticks: dict[int, int] = {}
    for turn in itertools.count():
        line: dict[str, object] = {"time": time.time(), **counters()}
        if log:
            # There is no worker between two closes, or after a fault.
            with suppress(OSError, ValueError):
                pid = int(options.worker.read_text())
                ticks[pid] = process_ticks(pid)
                if turn % PERIODS_TO_A_DUMP and takes_dumps(pid):
                    os.kill(pid, signal.SIGQUIT)
            line["worker"] = sum(ticks.values())
            if turn % PERIODS_TO_A_DUMP == 0:
                line["slots"] = slots(log)
        print(json.dumps(line), flush=True)
        time.sleep(PERIOD_SECONDS)


if __name__ == "__main__":
    main()
