"""Times the main job on one night in several forms, with several builds in turn.

    forms.py DIR --reckon OLD/bin/reckon bin/reckon --forms csv pyarrow spark minio

Each round starts a fresh cluster of each build, and compares its first and last run with the
reference. It needs pyarrow, pyspark for `spark`, and a `minio` on the path for `minio`.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

import pyarrow.fs
import pyarrow.parquet

HOME = Path(__file__).resolve().parent.parent
DAY = ["--set", "day=2027-01-04"]
STORE = "127.0.0.1:9310"
KEY = "benchmark"
TYPES = "{event_id: 'VARCHAR', weight_kg: 'DECIMAL(9,3)', amount: 'DECIMAL(9,2)'}"
READERS = {
    "parquet": "read_parquet('events/*.parquet')",
    "csv": f"read_csv('events/*.csv', types = {TYPES})",
}


def call(*words: object) -> str:
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{words}: {done.stdout} {done.stderr}")
    return done.stdout


def rewrite(night: Path, form: str, target: Path) -> None:
    """With that writer's defaults."""
    shutil.copytree(night, target, ignore=shutil.ignore_patterns("events"))
    if form == "pyarrow":
        (target / "events").mkdir()
        for file in night.glob("events/*.parquet"):
            table = pyarrow.parquet.read_table(file)
            pyarrow.parquet.write_table(table, target / "events" / file.name)
    else:
        from pyspark.sql import SparkSession

        os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
        settings = {"spark.driver.memory": "6g", "spark.ui.enabled": "false"}
        with SparkSession.builder.master("local[8]").config(map=settings).getOrCreate() as spark:
            spark.read.parquet(str(night / "events")).write.parquet(str(target / "events"))


@contextmanager
def in_store(night: Path, folder: Path) -> Iterator[str]:
    is_new = not folder.exists()
    names = {
        "AWS_ENDPOINT_URL": f"http://{STORE}",
        "AWS_ACCESS_KEY_ID": KEY,
        "AWS_SECRET_ACCESS_KEY": KEY,
    }
    own = {
        "MINIO_ROOT_USER": KEY,
        "MINIO_ROOT_PASSWORD": KEY,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
    }
    words = [
        "minio",
        "server",
        "--quiet",
        "--address",
        STORE,
        f"--certs-dir={folder}-certs",
        str(folder),
    ]
    with subprocess.Popen(words, env=os.environ | own, stdout=subprocess.DEVNULL) as server:
        try:
            os.environ.update(names)
            store = pyarrow.fs.S3FileSystem(
                endpoint_override=f"http://{STORE}",
                region="us-east-1",
                allow_bucket_creation=True,
                retry_strategy=pyarrow.fs.AwsStandardS3RetryStrategy(max_attempts=8),
            )
            store.create_dir("night")
            if is_new:
                pyarrow.fs.copy_files(str(night), "night/input", destination_filesystem=store)
            yield "s3://night/input"
        finally:
            server.terminate()
            for name in names:
                del os.environ[name]


def settle(reckon: Path, folder: Path, night: Path, place: object, runs: int) -> list[float]:
    cluster = folder / "cluster"
    shutil.rmtree(cluster, ignore_errors=True)
    os.environ["XDG_DATA_HOME"] = str(cluster)
    job = folder / "settlement.sql"
    sql = (reckon.parent.parent / "examples/settlement" / job.name).read_text()
    job.write_text(sql.replace(READERS["parquet"], READERS[night.name]))
    size = ["--workers", 4, "--slots", 2, "--worker-memory", "2g"]
    given = ["--input", place, *DAY, "--cluster", cluster, "--again"]
    if "--allow-duplicates" in call(reckon, "run", "--help"):
        given.append("--allow-duplicates")
    seconds, series = [], []
    try:
        call(reckon, "cluster", "start", "--dir", cluster, *size)
        for run in range(runs):
            series.append(json.loads(call(reckon, "status", "--cluster", cluster, "--json")))
            start = time.perf_counter()
            call(reckon, "run", job, *given, "--key", run)
            seconds.append(round(time.perf_counter() - start, 2))
    finally:
        call(reckon, "cluster", "stop", "--dir", cluster)
    for run in (0, runs - 1):
        expected = folder / f"expected-{night.name}-{run}"
        if not expected.exists():
            last = [f"--last={name}={end}" for name, end in series[run]["series"].items()]
            call(reckon, "reference", job, "--input", night, *DAY, "--out", expected, *last)
        call(reckon, "compare", expected, cluster / f"warehouse/{run}")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    forms = ["parquet", "csv", "pyarrow", "spark", "minio"]
    parser.add_argument("folder", type=Path)
    parser.add_argument("--reckon", type=Path, nargs="+", default=[HOME / "bin/reckon"])
    parser.add_argument("--forms", nargs="+", choices=forms, default=forms)
    parser.add_argument("--events", default="4e7")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--runs", type=int, default=4)
    options = parser.parse_args()
    folder: Path = options.folder.resolve()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    for form in options.forms:
        night = folder / ("csv" if form == "csv" else "parquet")
        if not night.exists():
            events = ["--events", options.events, "--seed", options.seed, "--format", night.name]
            call(options.reckon[-1], "generate", night, *events)
        if form in ("pyarrow", "spark") and not (folder / form).exists():
            rewrite(night, form, folder / form)
        place = in_store(night, folder / form) if form == "minio" else nullcontext(folder / form)
        with place as given:
            for _ in range(options.rounds):
                for reckon in options.reckon:
                    seconds = settle(reckon.resolve(), folder, night, given, options.runs)
                    print(form, reckon, *seconds, flush=True)


if __name__ == "__main__":
    main()
