"""The tenants' small runs and the night of long tasks, each with its input and its judge."""

import os
import time
import uuid
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
from cluster import Cluster

TENANT = """
CREATE TABLE invoices{own} AS
SELECT next_number('INV{own}', row_number() OVER (ORDER BY cust)) AS no, cust, total
FROM (SELECT cust, sum(v)::BIGINT AS total FROM read_parquet('events.parquet') GROUP BY cust);
CREATE TEMP TABLE settled AS SELECT getvariable('day') AS day;
CREATE UNIQUE INDEX days{own} ON settled (day);
"""
CUSTOMERS, ROWS = 50, 2000
NIGHT_FILES, NIGHT_ROWS = 24, 2_000_000


@dataclass
class Ended:
    record: dict[str, Any]
    seconds: float


def write(query: str, file: Path) -> None:
    """An old file, so that no run waits for its writer."""
    file.parent.mkdir(parents=True, exist_ok=True)
    duckdb.sql(query).write_parquet(str(file), row_group_size=20_000)
    os.utime(file, (time.time() - 600,) * 2)


def publish(cluster: Cluster, request: dict[str, object], token: str = "") -> Ended:
    began, path = time.monotonic(), f"/v1/runs?wait=60&ticket={uuid.uuid4().hex}"
    status, record = cluster.ask(path, request, token)
    while status in (202, 503):
        time.sleep(1)
        status, record = cluster.ask(path, request, token)
    path = f"/v1/runs/{request['key']}?wait=30".replace("/day", "%2Fday")
    while status == 200 and record["state"] not in ("published", "failed"):
        status, record = cluster.ask(path, None, token)
    if record.get("state") != "published":
        raise SystemExit(f"{request['key']} was not published: {status} {record}")
    return Ended(record, time.monotonic() - began)


def rows_of(run: Ended) -> list[Any]:
    files = f"{run.record['output']}/*/*.parquet"
    return list(duckdb.read_parquet(files).order("no").fetchall())


class Tenants:
    """In projects they have one SQL text and a token each. Outside, each needs its own names."""

    def __init__(self, cluster: Cluster, count: int, in_projects: bool) -> None:
        self.cluster, self.in_projects = cluster, in_projects
        self.billing = range(0)
        self.tokens: dict[int, str] = {}
        self.runs: dict[int, list[Ended]] = defaultdict(list)
        self.take_on(count)

    def take_on(self, count: int) -> None:
        """From now on these bill, and the earlier ones rest."""
        self.billing = range(self.billing.stop, self.billing.stop + count)
        for tenant in self.billing:
            events = f"SELECT i % {CUSTOMERS} AS cust, i + {tenant} AS v FROM range({ROWS}) t(i)"
            write(events, self.input_of(tenant) / "events.parquet")
            if self.in_projects:
                name, roots = f"t{tenant}", [str(self.input_of(tenant))]
                self.cluster.post(f"/v1/projects/{name}", {"input_roots": roots})
                wish = {"role": "submitter", "project": name}
                self.tokens[tenant] = self.cluster.post(f"/v1/tokens/{name}", wish)["token"]

    def input_of(self, tenant: int) -> Path:
        return self.cluster.folder / f"input/t{tenant}"

    def bill(self, place: int, priority: str = "normal") -> Ended:
        tenant = self.billing[place]
        token, day = self.tokens.get(tenant, ""), f"day{len(self.runs[tenant]) + 1}"
        request: dict[str, object] = {
            "key": f"t{tenant}{'/' if token else '-'}{day}",
            "sql": TENANT.format(own="" if token else f"_{tenant}"),
            "input": str(self.input_of(tenant)),
            "variables": {"day": f"{day}-{tenant}"},
            "priority": priority,
        }
        self.runs[tenant].append(publish(self.cluster, request, token))
        return self.runs[tenant][-1]

    def check(self) -> int:
        """Returns how many runs it has compared with the formula."""
        sums = [sum(range(cust, ROWS, CUSTOMERS)) for cust in range(CUSTOMERS)]
        for tenant, runs in self.runs.items():
            more = tenant * ROWS // CUSTOMERS
            for day, run in enumerate(runs):
                first = day * CUSTOMERS + 1
                if rows_of(run) != [(first + n, n, total + more) for n, total in enumerate(sums)]:
                    raise SystemExit(f"{run.record['key']} has wrong rows or numbers")
        return sum(map(len, self.runs.values()))


class Night:
    """Four exchanges in a chain, with hashing behind each that does not change the answer."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.input = cluster, cluster.folder / "input/night"
        keys = ", ".join(f"(hash(i, {n}) % 50021)::BIGINT AS k{n}" for n in range(1, 5))
        values = "(hash(i, 5) % 20011)::BIGINT AS cust, (100000 + hash(i, 6) % 800000)::BIGINT AS v"
        step = NIGHT_ROWS // NIGHT_FILES
        for part in range(NIGHT_FILES):
            ids = f"range({part * step}, {(part + 1) * step}) t(i)"
            write(f"SELECT i AS id, {keys}, {values} FROM {ids}", self.input / f"{part}.parquet")
        judge = duckdb.connect(config={"file_search_path": str(self.input)})
        judge.sql("SET enable_progress_bar = false; CREATE MACRO next_number(series, n) AS n")
        judge.sql(self.sql("v", "N"))
        self.expected = judge.sql("FROM night ORDER BY no").fetchall()

    @staticmethod
    def sql(value: str, series: str) -> str:
        lines = ["CREATE VIEW s0 AS FROM read_parquet('*.parquet');"]
        for n in range(1, 5):
            place = f"row_number() OVER (PARTITION BY k{n} ORDER BY v, id)"
            mixed = f"SELECT * REPLACE (100000 + (v * 31 + {place}) % 800000 AS v) FROM s{n - 1}"
            lines.append(f"CREATE VIEW s{n} AS SELECT * REPLACE ({value} AS v) FROM ({mixed});")
        number = f"next_number('{series}', row_number() OVER (ORDER BY cust))"
        totals = "SELECT cust, sum(v)::BIGINT AS total FROM s4 GROUP BY cust"
        lines.append(f"CREATE TABLE night AS SELECT {number} AS no, cust, total FROM ({totals});")
        return "\n".join(lines)

    def run(self, weight: int) -> Ended:
        """Each has another salt, so it can use no stored work of the one before."""
        salt = uuid.uuid4().hex[:8]
        value = f"v + length(md5(repeat(v::VARCHAR, {weight}) || '{salt}')) - 32"
        request = {"key": salt, "sql": self.sql(value, salt), "input": str(self.input)}
        run = publish(self.cluster, {**request, "again": True})
        if rows_of(run) != self.expected:
            raise SystemExit(f"The night {salt} has other rows than DuckDB's")
        return run
