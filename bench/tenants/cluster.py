"""Three coordinators on two cores, and four workers with a core and a slot each, on loopback."""

import http.client
import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

COORDINATORS, WORKERS = 3, 4
OWN_TICKS, TICKS_WITH_ENDED_CHILDREN = slice(11, 13), slice(11, 15)


def seconds_in(folder: Path, fields: slice) -> float:
    ticks = (folder / "stat").read_text().rsplit(")", 1)[1].split()[fields]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def compiler_seconds(pid: int) -> float:
    """Of one JVM. On two cores it has one thread for each of its compilers, which never ends."""
    seconds = 0.0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            if "Compiler" in (thread / "comm").read_text():
                seconds += seconds_in(thread, OWN_TICKS)
    return seconds


def cpu_seconds(pid: int) -> float:
    """Of the process and all that it has started, living or not."""
    seconds = 0.0
    with suppress(OSError):
        seconds += seconds_in(Path(f"/proc/{pid}"), TICKS_WITH_ENDED_CHILDREN)
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            seconds += sum(cpu_seconds(int(child)) for child in children.read_text().split())
    return seconds


class Cluster:
    def __init__(self, reckon: Path, folder: Path, first_port: int) -> None:
        self.reckon, self.folder = reckon, folder
        self.coordinators = [f"127.0.0.1:{first_port + 10 * n}" for n in range(COORDINATORS)]
        # The leader treats the workers of its own host differently.
        self.workers = [f"127.0.1.{n + 1}:{first_port + 100}" for n in range(WORKERS)]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.leader = self.coordinators[0]
        self.call("credentials", "--dir", folder / "secrets")
        self.token = (folder / "secrets/token").read_text().strip()

    def call(self, *words: object) -> None:
        command = [str(word) for word in (self.reckon, *words)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) <= WORKERS:
            raise SystemExit(f"This needs at least {WORKERS + 1} cores")
        secrets = ["--credentials", self.folder / "secrets"]
        members = ",".join(f"c{n}={address}" for n, address in enumerate(self.coordinators))
        for n, address in enumerate(self.coordinators):
            member = ["--id", f"c{n}", "--members", members, "--dir", self.folder / f"c{n}"]
            if not (self.folder / f"c{n}").exists():
                self.call("coordinator", "init", *member, *secrets)
            warehouse = ["--warehouse", self.folder / "warehouse"]
            self.spawn(address, cores[WORKERS:], "coordinator", *member, *secrets, *warehouse)
        for n, address in enumerate(self.workers):
            names = ["--id", f"w{n}", "--machine", f"w{n}", "--dir", self.folder / f"w{n}"]
            places = ["--coordinators", ",".join(self.coordinators), "--listen", address]
            size = ["--slots", 1, "--memory", "1g"]
            self.spawn(address, [cores[n]], "worker", *names, *places, *size, *secrets)
        self.await_workers()

    def stop(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def spawn(self, address: str, cores: list[int], *words: object) -> None:
        pinned = ["taskset", "-c", ",".join(map(str, cores)), self.reckon]
        command = [str(word) for word in (*pinned, *words, "--input-root", self.folder / "input")]
        with (self.folder / f"{address}.log").open("ab") as log:
            self.processes[address] = subprocess.Popen(command, stdout=log, stderr=log)

    def await_workers(self) -> None:
        give_up = time.monotonic() + 180
        while time.monotonic() < give_up:
            status, answer = self.ask("/v1/status")
            if status == 200 and sum(one["alive"] for one in answer["workers"]) == WORKERS:
                [leader] = [one["id"] for one in answer["coordinators"] if one["leader"]]
                self.leader = self.coordinators[int(leader[1:])]
                return
            time.sleep(0.3)
        raise SystemExit(f"The cluster did not start. Its logs are in {self.folder}")

    def ask(self, path: str, body: object = None, token: str = "") -> tuple[int, Any]:
        """The status is 0 if no answer came."""
        link = http.client.HTTPConnection(self.leader, timeout=200)
        try:
            headers = {"Authorization": f"Bearer {token or self.token}"}
            if body is None:
                link.request("GET", path, None, headers)
            else:
                link.request("POST", path, json.dumps(body), headers)
            response = link.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as failure:
            return 0, {"error": repr(failure)}
        finally:
            link.close()

    def post(self, path: str, body: object) -> dict[str, Any]:
        status, answer = self.ask(path, body)
        if status != 200:
            raise SystemExit(f"{path}: {status} {answer}")
        return dict(answer)

    def cpu(self) -> dict[str, float]:
        """The compilers' seconds are also among those of the leader and the followers."""
        pids = {address: process.pid for address, process in self.processes.items()}
        leader = seconds_in(Path(f"/proc/{pids[self.leader]}"), OWN_TICKS)
        followers = [one for one in self.coordinators if one != self.leader]
        return {
            "leader": leader,
            "binders": cpu_seconds(pids[self.leader]) - leader,
            "followers": sum(cpu_seconds(pids[one]) for one in followers),
            "their compilers": sum(compiler_seconds(pids[one]) for one in self.coordinators),
            "workers": sum(cpu_seconds(pids[one]) for one in self.workers),
        }


@contextmanager
def started(reckon: Path, folder: Path, first_port: int) -> Iterator[Cluster]:
    cluster = Cluster(reckon, folder, first_port)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()
