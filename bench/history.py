"""Shows whether a night's cost grows with the nights behind it.

Each night has 100,000 shipments with rising ids, of which 1,000 were billed in the week before.
The pipeline leaves those out through `claimed`, or through the last 30 days of `published/`, and
claims the rest. Every night's count of invoices and lines is checked.

    history.py grow DIR --nights 2450 [--minio]
    history.py --through published compare YOUNG_DIR OLD_DIR

Both ways leave the same history, and `grow` goes on where it stopped.
`compare` runs further nights on such clusters in turn, and then restarts a coordinator and
kills the leader of each. It needs DuckDB's Python package.
"""

import argparse
import json
import os
import re
import signal
import socket
import statistics
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from datetime import date, timedelta
from pathlib import Path
from typing import Any

import duckdb

HOME = Path(__file__).resolve().parent.parent
ROWS = 100_000
REPEATED = 1_000
CUSTOMERS = 1_000
EARLIER = {
    "claimed": "claimed('billed_shipments')",
    "published": """(
        SELECT shipment
        FROM read_parquet('published/night-*/billed/*.parquet',
                          columns = {shipment: 'BIGINT', billed_on: 'DATE'})
        WHERE billed_on >= CAST(getvariable('day') AS DATE) - INTERVAL 30 DAY)""",
}
PIPELINE = """
CREATE TABLE billed AS
SELECT *, CAST(getvariable('day') AS DATE) AS billed_on
FROM read_parquet('*.parquet') ANTI JOIN {earlier} USING (shipment);
CREATE UNIQUE INDEX billed_shipments ON billed (shipment);
CREATE TABLE invoices AS
SELECT next_number('INV', row_number() OVER (ORDER BY customer)) AS invoice_no,
       customer, sum(amount) AS total
FROM billed GROUP BY customer;
SELECT count(*) FROM billed HAVING count(*) <> {new};
"""


def write_night(file: Path, night: int) -> None:
    new = ROWS - REPEATED
    first = night * new
    repeated = REPEATED if night else 0
    duckdb.sql(f"""
        COPY (SELECT 3 * i + CAST(hash(i) % 3 AS BIGINT) AS shipment,
                     CAST(i % {CUSTOMERS} AS INTEGER) AS customer,
                     CAST(5 + i % 8 AS DECIMAL(12, 2)) AS amount
              FROM (SELECT {first} + range AS i FROM range({new}) UNION ALL
                    SELECT {first} - 1 - CAST(hash(range, {night}) % {min(night, 7) * new + 1}
                                              AS BIGINT) % {max(first, 1)}
                    FROM range({repeated})))
        TO '{file}'""")


class KeepingToken(urllib.request.HTTPRedirectHandler):
    """A follower sends its clients to the leader."""

    def redirect_request(
        self, req: urllib.request.Request, *answer: object
    ) -> urllib.request.Request:
        return urllib.request.Request(str(answer[-1]), req.data, req.headers)


OPENER = urllib.request.build_opener(KeepingToken)


@dataclass
class History:
    folder: Path
    reckon: Path
    through: str
    environment: dict[str, str] = field(default_factory=lambda: dict(os.environ))
    leader: str = ""

    def __post_init__(self) -> None:
        self.environment["XDG_DATA_HOME"] = str(self.folder.resolve())

    @property
    def state(self) -> dict[str, Any]:
        return dict(json.loads((self.folder / "history.json").read_text()))

    def note(self, **values: object) -> None:
        file = self.folder / "history.json"
        file.write_text(json.dumps((self.state if file.exists() else {}) | values))

    def command(self, *arguments: object) -> dict[str, Any]:
        words = [str(word) for word in (self.reckon, *arguments, "--json")]
        done = subprocess.run(words, capture_output=True, text=True, env=self.environment)
        if done.returncode != 0:
            raise RuntimeError(f"{words}: {done.stdout} {done.stderr}")
        return dict(json.loads(done.stdout))

    def call(self, route: str, body: object = None, address: str = "") -> dict[str, Any]:
        token = (self.folder / "cluster/credentials/token").read_text().strip()
        request = urllib.request.Request(
            f"http://{address or self.leader}{route}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {token}"},
        )
        with OPENER.open(request) as answer:
            return dict(json.load(answer))

    def coordinators(self) -> list[dict[str, Any]]:
        """The leader comes first."""
        nodes = self.command("status", "--cluster", self.folder / "cluster")["nodes"]
        found = [node for node in nodes if node["role"] == "coordinator"]
        return sorted(found, key=lambda node: not node["leader"])

    def start(self) -> None:
        place = ["--warehouse", "s3://history/warehouse"] if self.state["port"] else []
        size = ["--workers", 2, "--slots", 2, "--worker-memory", "1g"]
        self.command("cluster", "start", "--dir", self.folder / "cluster", *size, *place)
        self.leader = self.coordinators()[0]["address"]

    @contextmanager
    def running(self) -> Iterator["History"]:
        with ExitStack() as stack:
            if self.state["port"]:
                stack.enter_context(self.minio(self.state["port"]))
            stack.callback(self.command, "cluster", "stop", "--dir", self.folder / "cluster")
            self.start()
            yield self

    @contextmanager
    def minio(self, port: int) -> Iterator[None]:
        (self.folder / "store/history").mkdir(parents=True, exist_ok=True)
        self.environment |= {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
            "AWS_ACCESS_KEY_ID": "minioadmin",
            "AWS_SECRET_ACCESS_KEY": "minioadmin",
            "MINIO_PROMETHEUS_AUTH_TYPE": "public",
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }
        words = ["minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", "store"]
        with subprocess.Popen(words, cwd=self.folder, env=self.environment) as server:
            try:
                time.sleep(1)
                yield
            finally:
                server.terminate()

    def requests(self) -> dict[str, float]:
        """By kind, all that the store has answered, to any node and for any purpose."""
        if not self.state["port"]:
            return {}
        address = f"{self.environment['AWS_ENDPOINT_URL']}/minio/metrics/v3/api/requests"
        with OPENER.open(address) as answer:
            lines = re.findall(r'requests_total\{name="(\w+)".*\} (\S+)', answer.read().decode())
        return {name: float(count) for name, count in lines}

    def night(self) -> tuple[float, dict[str, float]]:
        """Returns the seconds from submission to publication, and the requests in that time."""
        night = self.state["nights"]
        day = str(date(2027, 1, 4) + timedelta(night))
        (self.folder / "input").mkdir(exist_ok=True)
        write_night(self.folder / "input/shipments.parquet", night)
        sql = PIPELINE.format(earlier=EARLIER[self.through], new=ROWS - REPEATED)
        body = {"key": f"night-{day}", "sql": sql, "input": str(self.folder / "input")}
        before = self.requests()
        start = time.monotonic()
        self.call("/v1/runs", body | {"variables": {"day": day}})
        run = self.call(f"/v1/runs/night-{day}?wait=600")
        seconds = time.monotonic() - start
        if run["state"] != "published" or run["series"]["INV"]["last"] != (night + 1) * CUSTOMERS:
            raise RuntimeError(run)
        self.note(nights=night + 1)
        return seconds, {name: n - before.get(name, 0) for name, n in self.requests().items()}

    def restart_follower(self) -> float:
        """Until it votes again. `cluster start` would also wait for it to warm up."""
        node = self.coordinators()[-1]
        words = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        start = time.monotonic()
        with (self.folder / f"cluster/logs/{node['id']}.log").open("a") as log:
            process = subprocess.Popen(words, env=self.environment, stdout=log, stderr=log)
        while self.answer("/v1/node", node["address"]).get("waiting_for", None) not in (
            None,
            "warming up",
        ):
            time.sleep(0.02)
        seconds = time.monotonic() - start
        process.terminate()
        process.wait()
        self.start()
        return seconds

    def fail_over(self) -> float:
        """Until another leader gives a run's output, for which it has to know its warehouse."""
        leader, follower, _ = self.coordinators()
        os.kill(leader["pid"], signal.SIGKILL)
        start = time.monotonic()
        while "output" not in self.answer("/v1/runs/night-2027-01-04/output", follower["address"]):
            time.sleep(0.02)
        return time.monotonic() - start

    def answer(self, route: str, address: str) -> dict[str, Any]:
        try:
            return self.call(route, address=address)
        except (urllib.error.URLError, ConnectionError) as error:
            return {"waiting_for": str(error)}


def grow(options: argparse.Namespace) -> None:
    history = History(options.folder.resolve(), options.reckon, options.through)
    if not history.folder.exists():
        history.folder.mkdir(parents=True)
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1] if options.minio else 0
        history.note(port=port, nights=0)
    with history.running():
        while history.state["nights"] < options.nights:
            seconds, requests = history.night()
            print(
                history.state["nights"], f"{seconds:.3f}", int(sum(requests.values())), flush=True
            )


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):.3f} ({min(values):.3f} to {max(values):.3f})"


def compare(options: argparse.Namespace) -> None:
    with ExitStack() as stack:
        histories = [
            stack.enter_context(
                History(folder.resolve(), options.reckon, options.through).running()
            )
            for folder in options.folders
        ]
        rounds = [[each.night() for each in histories] for _ in range(options.warm + options.runs)]
        for history, nights in zip(
            histories, zip(*rounds[options.warm :], strict=True), strict=True
        ):
            statuses = []
            for _ in range(20):
                start = time.monotonic()
                history.call("/v1/status")
                statuses.append(time.monotonic() - start)
            print(f"{history.folder.name}, up to night {history.state['nights']}")
            print("  seconds a night", spread([seconds for seconds, _ in nights]))
            print("  requests a night", spread([sum(counts.values()) for _, counts in nights]))
            print("  in the last", {name: n for name, n in nights[-1][1].items() if n})
            print("  seconds for status", spread(statuses))
        for history in histories if options.faults else []:
            print(f"{history.folder.name}: restart {history.restart_follower():.2f} s", end=", ")
            print(f"failover {history.fail_over():.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--reckon", type=Path, default=HOME / "bin/reckon")
    parser.add_argument("--through", choices=EARLIER, default="claimed")
    commands = parser.add_subparsers(required=True)
    growing = commands.add_parser("grow")
    growing.add_argument("folder", type=Path)
    growing.add_argument("--nights", type=int, default=2500)
    growing.add_argument("--minio", action="store_true")
    growing.set_defaults(action=grow)
    comparing = commands.add_parser("compare")
    comparing.add_argument("folders", type=Path, nargs="+")
    comparing.add_argument("--warm", type=int, default=30)
    comparing.add_argument("--runs", type=int, default=20)
    comparing.add_argument("--faults", action=argparse.BooleanOptionalAction, default=True)
    comparing.set_defaults(action=compare)
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
