"""Times many tenants' small runs on six cores, and checks every row and number.

    taskset -c 0-5 tenants.py DIR PHASE...

    days:N      N times, every tenant submits one run at the same moment
    loop:S      for S seconds, every tenant submits a run as soon as its last is published
    trickle:W   a night alone, and then beside one small run a second; W = 2000 gives tasks of 5 s
    high:W      the same, with small runs of the priority high
    restart     new processes go on with the history so far
    newcomers   new tenants without a history take over, on the same processes

DIR must not exist. It needs Linux and DuckDB's Python package.
"""

import argparse
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, started
from workload import Ended, Night, Tenants


def waits(runs: list[Ended]) -> str:
    seconds = sorted(run.seconds for run in runs)
    median, slow = (seconds[int(share * len(seconds))] for share in (0.5, 0.99))
    return f"{len(runs)} runs waited {median:.2f} s at the median and {slow:.2f} s at 99%"


def all_at_once(
    name: str, cluster: Cluster, count: int, client: Callable[[int], list[Ended]]
) -> None:
    before, began = cluster.cpu(), time.monotonic()
    with ThreadPoolExecutor(count) as pool:
        runs = [run for some in pool.map(client, range(count)) for run in some]
    seconds = time.monotonic() - began
    costs = ", ".join(
        f"{who} {1000 * (cpu - before[who]) / len(runs):.0f}" for who, cpu in cluster.cpu().items()
    )
    rate = f"{60 * len(runs) / seconds:.0f} a minute"
    print(f"{name}: {rate}; {waits(runs)}; processor ms a run: {costs}", flush=True)


def loop(cluster: Cluster, tenants: Tenants, count: int, seconds: int) -> None:
    end = time.monotonic() + seconds

    def client(tenant: int) -> list[Ended]:
        runs = []
        while time.monotonic() < end:
            runs.append(tenants.bill(tenant))
        return runs

    all_at_once("loop", cluster, count, client)


def trickle(cluster: Cluster, tenants: Tenants, count: int, weight: int, priority: str) -> None:
    """A small run is submitted each second, whether or not the last has ended."""
    night = Night(cluster)
    night.run(weight // 20)
    alone = night.run(weight)
    with ThreadPoolExecutor(count + 1) as pool:
        beside = pool.submit(night.run, weight)
        small: list[Future[Ended]] = []
        while not beside.done():
            time.sleep(1)
            if len(small) >= count:
                small[-count].result()
            small.append(pool.submit(tenants.bill, len(small) % count, priority))
    took = beside.result().seconds
    cost = f"the night took {took:.1f} s for {alone.seconds:.1f} s alone"
    loss = f"{took / alone.seconds - 1:+.0%}"
    print(f"{priority}: {waits([run.result() for run in small])}; {cost} ({loss})", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("phases", nargs="+")
    parser.add_argument("--reckon", type=Path, default=Path(__file__).parents[2] / "bin/reckon")
    parser.add_argument("--tenants", type=int, default=200)
    parser.add_argument("--port", type=int, default=7400, help="the first of those that it uses")
    parser.add_argument("--without-projects", action="store_true")
    options = parser.parse_args()
    folder, count = options.folder.resolve(), options.tenants
    folder.mkdir(parents=True)
    (folder / "input").mkdir()
    subprocess.run([options.reckon, "--version"], check=True)
    with started(options.reckon, folder, options.port) as cluster:
        tenants = Tenants(cluster, count, not options.without_projects)
        for kind, _, size in (phase.partition(":") for phase in options.phases):
            if kind == "days":
                for day in range(int(size)):
                    all_at_once(f"day {day + 1}", cluster, count, lambda one: [tenants.bill(one)])
            elif kind == "restart":
                cluster.stop()
                cluster.start()
            elif kind == "newcomers":
                tenants.take_on(count)
            elif kind == "loop":
                loop(cluster, tenants, count, int(size))
            else:
                priority = {"trickle": "normal", "high": "high"}[kind]
                trickle(cluster, tenants, count, int(size), priority)
        print(f"{tenants.check()} small runs have the right rows and numbers")


if __name__ == "__main__":
    main()
