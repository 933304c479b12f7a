#!/usr/bin/env python3
"""Time the serial parts of a close on the slow store: up to its first scan, and its commit.

Run it through `isolated.sh`, whose FOLDER has the NIGHT, such as one of
`generate --events 1e7 --uploads 96`. One coordinator has four cores to itself, and eight workers
with addresses of their own share the next twenty-five. It prepares the night. Before each
close it touches 1% of the files, and starts the workers anew together with the client.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from urllib.request import Request, urlopen

from drive import call, list_once, refresh, seconds

LEADER = "127.0.0.1:7400"
JOB = Path(__file__).resolve().parent.parent.parent / "examples/settlement/settlement.sql"
WORKERS = 8
IDLE_CORES = 0.3


@dataclass
class Cluster:
    reckon: Path
    folder: Path
    night: str
    nodes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)
    closes: int = 0

    def member(self) -> list[str]:
        return ["--id", "c", "--members", f"c={LEADER}", "--dir", str(self.folder / "c")]

    def create(self) -> None:
        secrets = self.folder / "all"
        call(self.reckon, "credentials", "--dir", secrets)
        for role in ("coordinator", "worker"):
            out = self.folder / role
            call(self.reckon, "credentials", "issue", role, "--dir", secrets, "--out", out)
        os.environ |= {"RECKON_CREDENTIALS": str(secrets), "RECKON_CLUSTER": LEADER}
        # A client remembers the numbers that it saw at this address, and this cluster starts anew.
        os.environ["XDG_DATA_HOME"] = str(self.folder)
        call(self.reckon, "coordinator", "init", *self.member())

    def launch(self, name: str, cores: range, role: str, *words: str) -> None:
        own = sorted(os.sched_getaffinity(0))
        pinned = ["taskset", "-c", ",".join(str(own[core % len(own)]) for core in cores)]
        usual = ["--credentials", str(self.folder / role), "--input-root", "s3://direct"]
        with (self.folder / f"{name}.log").open("ab") as log:
            command = [*pinned, str(self.reckon), role, *words, *usual]
            self.nodes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_leader(self) -> None:
        self.launch("c", range(4), "coordinator", *self.member(), "--warehouse", "s3://own/w")
        call(self.reckon, "status")

    def start_workers(self) -> None:
        for n in range(WORKERS):
            words = ["--coordinators", LEADER, "--listen", f"127.0.0.{n + 2}:7500"]
            words += ["--dir", str(self.folder / f"w{n}"), "--slots", "4", "--memory", "7g"]
            self.launch(f"w{n}", range(4 + 3 * n, 8 + 3 * n), "worker", *words)

    def end(self, start: str) -> None:
        for name in [name for name in self.nodes if name.startswith(start)]:
            self.nodes[name].kill()
            self.nodes.pop(name).wait()

    def leaders_seconds(self) -> float:
        return seconds(Path(f"/proc/{self.nodes['c'].pid}/stat"))[1]

    def await_idle_leader(self) -> None:
        before = -1.0
        while self.leaders_seconds() - before > IDLE_CORES:
            before = self.leaders_seconds()
            time.sleep(1)

    def request(self) -> list[object]:
        return [JOB, "--input", f"s3://direct/{self.night}", "--set", "day=2027-01-04", "--json"]

    def close(self, label: str, with_new_workers: bool) -> None:
        events = Path(os.environ["STORE_LOG"]).parent.parent / self.night / "events"
        for late in sorted(events.iterdir())[::100]:
            late.touch()
        refresh()
        list_once(f"s3://direct/{self.night}")
        replaces = ["--replaces", self.closes] if self.closes else []
        self.closes += 1
        if with_new_workers:
            self.start_workers()
        start = time.time()
        run = json.loads(call(self.reckon, "run", *self.request(), "--key", self.closes, *replaces))
        wall = time.time() - start
        token = (self.folder / "all/token").read_text().strip()
        address = f"http://{LEADER}/v1/runs/{self.closes}/detail"
        detail = json.load(urlopen(Request(address, None, {"Authorization": f"Bearer {token}"})))
        first = min(stage.get("start_millis", 1e9) for stage in detail["stages"]) / 1e3
        last = max(stage.get("end_millis", 0) for stage in detail["stages"]) / 1e3
        laps = re.findall(r"Admission of \d+ took (.*)", (self.folder / "c.log").read_text())[-1]
        print(f"{label}: first task {first:.2f} s, commit {run['seconds'] - last:.2f}", end=", ")
        print(f"client {wall:.2f}; {laps}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("night", metavar="NIGHT", help="its name in isolated.sh's folder")
    parser.add_argument("--reckon", type=Path, required=True)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(options.reckon, Path(folder), options.night)
        try:
            cluster.create()
            cluster.start_leader()
            cluster.start_workers()
            call(options.reckon, "prepare", *cluster.request())
            cluster.end("w")
            cluster.await_idle_leader()
            cluster.close("The leader that prepared", with_new_workers=True)
            cluster.close("Again, on the same workers", with_new_workers=False)
            cluster.end("")
            cluster.start_leader()
            cluster.close("A leader that has just started", with_new_workers=True)
        finally:
            cluster.end("")


if __name__ == "__main__":
    main()
